"""`--json` "prints one line" (O1, docs/commands.md). Trigger: `order --json`, with or without
`--pair`.
The control takes `init --json`."""

import sys
import tempfile
from pathlib import Path

from local import cli, verdict

with tempfile.TemporaryDirectory() as folder:
    ledger = Path(folder, "trades.csv")
    ledger.write_text("id,earliest_ns,latest_ns\nt1,100,108\nt2,200,208\n")
    commands = [("order", ledger), ("order", ledger, "--pair", "t1", "t2")]
    if sys.argv[1:] == ["control"]:
        commands = [
            (
                "init",
                "--dir",
                Path(folder, "c"),
                "--server",
                "s1,a,127.0.0.1",
                "--server",
                "s2,a,127.0.0.2",
            )
        ]
    lines = [len(cli(*words, "--json").stdout.splitlines()) for words in commands]
verdict(set(lines) != {1}, f"lines of JSON: {lines}")
