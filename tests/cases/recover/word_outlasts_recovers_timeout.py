"""Right: a truthful `recover` listens for 3 s and until the hosts have searched, and then goes on
(O11), well within the command's default timeout.
Trigger: `takeover_ms` is 3000, three of five servers are lost, and `recover --trust-hosts` is run
at once. The control gives no word."""

import sys
import time

from net import Net, verdict

DEFAULT_TIMEOUT = 15

with Net([3, 2], hosts=1, remote=False, burst=0, flags=["--takeover-ms=3000"]) as w:
    w.up(1)
    w.off("a1", "a2", "a3")
    time.sleep(0.5)
    began = time.monotonic()
    word = [] if "control" in sys.argv else ["--trust-hosts"]
    done = w.cli("recover", *word, "--yes", t=DEFAULT_TIMEOUT)
    verdict(
        done.returncode != 0,
        f"recover exits {done.returncode} after {time.monotonic() - began:.1f} s:"
        f" {done.stderr.strip()[-140:]}",
    )
