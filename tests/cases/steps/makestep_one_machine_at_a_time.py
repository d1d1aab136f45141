"""Right: "In a cluster of one site, step one machine at a time" keeps the era, and a step on one
server costs 250 ms of its service (C26; docs/clocks.md, CHANGELOG.md). Trigger: the three machines
of docs/deployment.md, each with a server and an agent, are stepped forward by 2 s one after
another, 200 ms apart, as by `for m in s1 s2 s3; do ssh $m chronyc makestep; done`. The control
waits 2 s between them."""
import os
from time import sleep

from net import MS, Net, sys, until, verdict

gap = 2 if "control" in sys.argv else float(os.environ.get("GAP_S", 0.2))
with Net([3], hosts=3, remote=False, burst=0, drift=0.3, seed=os.getpid()) as w:
    # each agent shares its server's clocks
    for k in "123":
        w.argv["ha" + k][-1] = f"{w.M}/clocks#{w.num['a' + k]}"
    w.up()
    w.finish()
    for n in w.core:
        w.jump(n, wall=2000 * MS)
        sleep(gap)
    well = until(lambda: max(w.widths().values()) < 5, 10)
    if not well:
        print(
            *[
                line
                for line in w.cli("status").stdout.splitlines()
                if line.startswith(("WAITING", "  left", "a1", "a2", "a3"))
            ],
            sep="\n",
        )
    verdict(
        not well,
        (
            "every host reads under 5 ms"
            if well
            else (
                "10 s after the last step, the hosts' half-widths are"
                f" {[w.width(h) for h in w.hosts]} ms (inf: refused)"
            )
        ),
    )
