"""Right: edges of zero stand for a span that could not be read (G10), and prove no order (G1).
Trigger: the later of two events has zeros in every scope, and no timescale. In the control it also
has the library's text for a timescale of zeros, and is refused."""

import json
import sys
import tempfile
from pathlib import Path

from local import cli, verdict

early = {"id": "early", "earliest_ns": 18 * 10**17, "latest_ns": 18 * 10**17 + 100}
late = {"id": "late", "earliest_ns": 0, "latest_ns": 0, "site_earliest_ns": 0, "site_latest_ns": 0}
if sys.argv[1:] == ["control"]:
    late["timescale"] = "0000000000000000/0/cluster"
with tempfile.TemporaryDirectory() as folder:
    ledger = Path(folder, "ledger.jsonl")
    ledger.write_text(f"{json.dumps(early)}\n{json.dumps(late)}\n")
    code = cli("order", ledger, "--pair", "late", "early").returncode
verdict(code == 0, f"`order --pair late early` exited {code}")
