"""Right: `status --check` exits 4 unless all hosts are under 5 ms (O7, docs/commands.md).
Trigger: one host's agent is killed, with default settings and two sites 16 ms apart. Its programs
read on, ever wider, but the servers judge it by its last report until that is 20 s old. `control`
leaves the agent running."""
import time
from time import sleep

from net import Net, sys, until, verdict

with Net([3, 3], hosts=2, rtt_ms=16, burst=1, remote=False) as w:
    w.up()
    until(lambda: w.admin("status", "--check") == 0, 20, "the check never passed")
    if "control" not in sys.argv:
        w.kill("hb1")
    t = time.monotonic()
    missed = []
    while time.monotonic() - t < 24:
        before = w.width("hb1")
        rc = w.admin("status", "--check")
        if rc == 0 and before >= 5.2:
            missed.append((round(time.monotonic() - t, 1), before))
        sleep(0.5)
    verdict(
        missed,
        (
            f"`status --check` exited 0 {len(missed)} times while a host read over 5 ms, from"
            f" {missed[0][0]} s ({missed[0][1]} ms) to {missed[-1][0]} s ({missed[-1][1]} ms) after"
            " its agent died"
            if missed
            else "`status --check` never passed while a host read over 5 ms"
        ),
    )
