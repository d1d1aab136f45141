"""Right: a new era begins above all earlier reads (C4, B1), and no single clock can make it begin
early. An honest wait would be right too.
Trigger: as in silent_restored_server_loses_lead, but the wall clock of one server, s3, has always
been 60 s slow. It never steps, and was never fast. Every other clock is right, and the one that is
furthest ahead answers. So the runbook's `--trust-wall-clocks` is a true word.
In the control s3's is right too; with `stays`, s1 stays up."""

import sys
import time

from lead import H, restore_s1_beside_empty_servers
from world import World, disorder, until, verdict


class WithSlowServer(World):
    def software_clocks(self):
        super().software_clocks()
        if "control" not in sys.argv:
            self.jump("s3", wall=-60 * 10**9)


with WithSlowServer() as w:
    restore_s1_beside_empty_servers(w)
    if "stays" not in sys.argv:
        w.power_off("s1")
    time.sleep(4)
    down = ["--down", "s1"] * ("s1" not in w.procs)
    done = w.admin("recover", "--no-host-survived", "--trust-wall-clocks", "--yes", *down)
    reads = until(lambda: all(map(w.now, H)), 20)
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"`recover` exits {done.returncode}; the hosts {'read' if reads else 'refuse'}; {count} of"
        f" {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
