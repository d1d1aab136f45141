"""Right: after every server reboots, three machines that kept the time give it back (C37, C40;
docs/runbook.md).
Trigger: the six hosts are separate machines, with their own clocks and addresses, but were cloned
from one memory snapshot, so they share a boot id. Their agents start after the cloning. In the
control each has its own boot id."""
import time

from net import Net, sys, until, verdict


def cloned(clock):
    clock[8] = 0x1234567890ABCDE


with Net([3], hosts=6, remote=False, burst=0, drift=0.3) as w:
    for h in [] if "control" in sys.argv else w.hosts:
        w.bend(h, cloned)
    w.up()
    w.finish()
    w.off(*w.core)
    w.start(*w.core)
    began = time.monotonic()
    back = until(w.whole, 15)
    took = time.monotonic() - began
    if not back:
        print(*[x for x in w.cli("status").stdout.splitlines() if x.startswith("WAITING")])
    readers = sum(bool(w.now(h)) for h in w.hosts)
    verdict(
        not back,
        f"after {took:.1f} s the servers have {'the' if back else 'no'} time; {readers} sound"
        " hosts can read",
    )
