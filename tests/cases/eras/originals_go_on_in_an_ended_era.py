"""Right: stamps never go back to an ended era (B1, C4), and hosts get the time again (C37),
after going back to the originals "where the hosts can reach them" (runbook). Trigger: all hosts
reboot while the servers are moved, so the copies begin an era on a true `--no-host-survived`. The
operator then goes back to the originals, which the hosts reach at once. One host reboots later.
The control reboots the originals first."""
from time import sleep

from copies import begin_era_on_copies, move_to_copies
from net import MS, Net, sys, until, verdict

with Net([3], hosts=4, remote=False, burst=0, drift=0.1) as w:
    w.up()
    w.finish()
    w.kill(*w.servers)
    w.off(*w.hosts)
    originals = move_to_copies(w)
    begin_era_on_copies(w)
    sleep(1)
    w.kill(*w.servers)
    w.argv = originals
    if "control" in sys.argv:
        w.off(*w.servers)
    w.start(*w.servers)
    sleep(5)
    w.off("ha4")
    w.start("ha4")
    until(lambda: w.now("ha4"), 10, "the rebooted host doesn't read")
    first, second = w.now("ha1"), w.now("ha4")
    rejected = "old_era" in w.why("ha1") or "era that has ended" in w.why("ha1")
    verdict(
        first[0] > second[1] or rejected,
        f"the later read is {(first[0] - second[1]) / MS:.0f} ms below the earlier; the old hosts"
        f" reject the servers: {rejected}; `status --check` exits {w.admin('status', '--check')}",
    )
