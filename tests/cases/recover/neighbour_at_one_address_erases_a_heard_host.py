"""Right: "The servers refuse if they have heard a host that could still read, in the last 17
minutes, and it has fallen silent" (docs/recovery.md), so no such host reads on in an ended era.
Trigger: two hosts share an IP address, as behind NAT. All servers and ha2 lose power, and ha1
survives. The servers hear ha1, and refuse `--no-host-survived`. Its agent is killed, which is no
reboot. Then ha2 boots, and the word is given again. In the control ha2 has its own address."""

import sys
from time import sleep

from net import MS, Net, until, verdict

WORD = "recover", "--no-host-survived", "--trust-wall-clocks", "--yes"
with Net([3], hosts=2, remote=False, burst=0, direct=True) as w:
    if "control" not in sys.argv:
        w.argv["ha2"][w.argv["ha2"].index("--listen") + 1] = f"10.1.0.{w.num['ha1']}:0"
    w.up()
    w.finish()
    w.off(*w.core, "ha2")
    for name in w.core:
        w.jump(name, wall=60 * MS)
    w.start(*w.core)
    until(lambda: w.admin(*WORD, t=15) and "has survived" in w.said, 30, "the host is not heard")
    w.kill("ha1")
    sleep(4)
    until(lambda: w.admin(*WORD, t=15) and "may have survived" in w.said, 1, "not remembered")
    w.start("ha2")
    sleep(4)
    code = w.admin(*WORD, t=15)
    until(lambda: w.now("ha2"), 1 if code else 15)
    gap = 0
    for one, other in (("ha1", "ha2"), ("ha2", "ha1")):
        first, second = w.now(one), w.now(other)
        gap = max(gap, first[0] - second[1] if first and second else 0)
    verdict(gap > 0, f"the last word exits {code}, and reads are {gap / MS:.0f} ms out of order")
