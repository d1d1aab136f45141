"""`order` exits 1 only for "contradicted", or with `--pair` for "after" (G3). A file that can't be
used is exit 2 (O2). Any code but 0 and 1 would be right.

Trigger: the output goes to a full disk, here /dev/full. The control sends it to /dev/null.
"""

import subprocess
import sys

from trades import trades
from local import BIN, verdict

with trades() as ledger, open("/dev/null" if "control" in sys.argv else "/dev/full", "w") as out:
    codes = {
        words: subprocess.run(
            [BIN / "spanclock", "order", ledger, *words.split()], stdout=out
        ).returncode
        for words in ("--pair t1 t2", "--json")
    }
    verdict(1 in codes.values(), f"t1 is proved before t2, and the exit codes are {codes}")
