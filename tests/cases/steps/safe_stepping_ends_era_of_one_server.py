"""Right: stepping each server's machine by "Stepping every machine" keeps the era, "with any number
of sites"; only a site of two servers is said to need more (docs/clocks.md).
Trigger: the cluster is one unmasked server, with two hosts on other machines. Its wall clock is
stepped by 2 s while `status --check` passes. The control has three hosts."""
from time import sleep

from net import MS, Net, sys, until, verdict

with Net([1], hosts=3 if "control" in sys.argv else 2, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()

    def passes():
        return w.cli("status", "--check").returncode == 0

    until(passes, 10, "the check fails before the step")
    w.jump("a1", wall=2000 * MS)
    sleep(1)
    well = until(passes, 15)
    waits = [x for x in w.cli("status").stdout.splitlines() if x.startswith("WAITING")]
    verdict(not well, "the check passes again" if well else f"15 s after the step: {waits}")
