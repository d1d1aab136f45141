"""Right: `order` refuses a last line that may have been cut short (G13, G16).
Trigger: the file for --pairs asks about t30 and t29, and is cut off within its last id. That
leaves t2, which names a later event. In the control the file is whole, and the answer is after."""

import sys
import tempfile
from pathlib import Path

from local import cli, verdict

with tempfile.TemporaryDirectory() as folder:
    ledger, pairs = Path(folder, "ledger.csv"), Path(folder, "pairs.csv")
    ledger.write_text("id,earliest_ns,latest_ns\nt29,100,110\nt30,200,210\nt2,300,310\n")
    pairs.write_text("first,second\nt30,t29\n"[: None if sys.argv[1:] == ["control"] else -2])
    code = cli("order", ledger, "--pairs", pairs).returncode
verdict(code == 0, f"`order --pairs` exited {code}")
