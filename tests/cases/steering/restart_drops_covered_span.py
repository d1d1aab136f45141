"""Right: programs read on while an agent restarts (O9), and a jump of one clock only widens reads
(C23). Reads are refused only past the refusal limit (B3).

Trigger: the servers are out of reach, and the agent is stopped. The witness clock moves by 50 us,
which readers cover, and the agent is started again. In the control it moves just before the stop.
"""

import sys
import time

import net

with net.Net([3], hosts=1, remote=False, burst=0) as w:
    w.up()
    w.finish()
    w.cut(["ha1"])
    if "control" in sys.argv:
        w.jump("ha1", witness=50_000)
    time.sleep(1.5)
    w.kill("ha1")
    if "control" not in sys.argv:
        w.jump("ha1", witness=50_000)
    net.until(lambda: w.now("ha1"), 1, "no read while the agent is stopped")
    before = w.width("ha1")
    w.start("ha1")
    time.sleep(2)
    net.verdict(
        not w.now("ha1"), f"half-width {before} ms before the restart, and {w.width('ha1')} after"
    )
