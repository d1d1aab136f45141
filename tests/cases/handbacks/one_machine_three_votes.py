"""Right: in a handback each machine has one vote, so one wild machine is outvoted (C40, S7;
docs/security.md "Handbacks", docs/runbook.md).
Trigger: one machine runs three agents at three addresses, as containers would, and is frozen for 1
s while all servers reboot. Two other machines are sound. In the control that machine runs one
agent."""
import signal
from time import sleep

from net import MS, Net, raw, sys, verdict

control = "control" in sys.argv
with Net([3], hosts=6, remote=False, burst=0, drift=0.3) as w:
    # the same clocks, and the same boot id
    for h in ("ha2", "ha3"):
        w.argv[h][-1] = w.argv["ha1"][-1]
    # its page goes on, by its own sound clocks
    w.up()
    w.finish()
    w.kill("ha6")
    if control:
        w.kill("ha2", "ha3")
    w.off(*w.core)
    sleep(1)
    w.sig(signal.SIGSTOP, "ha1", "ha2", "ha3")
    a = raw()
    sleep(1)
    lost = raw() - a
    w.jump("ha1", -lost, -lost, -lost)
    w.sig(signal.SIGCONT, "ha1", "ha2", "ha3")
    w.start(*w.core)
    began = raw()
    worst = back = 0
    highest = None
    while raw() - began < 8 * 10**9:
        first, second = w.now("ha6"), w.now("ha4")
        if first and second and second[1] < first[0]:
            worst = max(worst, first[0] - second[1])
        if second and highest:
            back = max(back, highest - second[1])
        if second:
            highest = max(highest or 0, second[0])
        sleep(0.002)
    print(
        "doubtful windows:",
        {h: w.doubts(h) for h in ("ha1", "ha4", "ha5")},
        f"; a sound host's own reads went back by {back / MS:.0f} ms",
    )
    verdict(worst, f"two sound machines read out of order by up to {worst / MS:.0f} ms")
