"""`order --pair` exits 0 only for "before", and 2 if there is no such id (G3).
Trigger: the first id is empty, as from a script's `--pair "$A" "$B"` with a blank field. The
control gives an id that is merely unknown."""

import sys

from trades import trades
from local import cli, verdict

with trades() as ledger:
    done = cli("order", ledger, "--pair", "t9" if "control" in sys.argv else "", "t1")
    said = (done.stdout + done.stderr).splitlines()[-1]
    verdict(done.returncode != 2, f"exit {done.returncode}: {said}")
