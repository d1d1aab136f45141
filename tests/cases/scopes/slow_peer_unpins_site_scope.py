"""Right: a slow server widens no other (C17), and a site in which two sound servers run and connect
keeps a bounded scope (C6).
Trigger: in a site of two beside another site, one server's packets take 5 ms longer each way. The
site's own scope then goes without pins for tens of seconds, and widens at the drift bound on the
quick server too. `control` leaves the lag out."""
import os
from time import sleep

from net import Net, sys, verdict

with Net([2, 3], hosts=2, burst=1, remote=False, rtt_ms=2, seed=os.getpid()) as w:
    w.up()
    for o in w.all:
        if o != "a2" and "control" not in sys.argv:
            w.L[w.at("a2", o)] += 5000
            w.L[w.at(o, "a2")] += 5000

    def quick():
        a1 = w.status()["members"][0]
        return round(a1["scopes"]["site"]["half_width_ns"] / 1e6, 2), round(
            a1["half_width_ns"] / 1e6, 2
        )

    seen = [(sleep(1), quick(), w.width("ha1", "site"))[1:] for _ in range(35)]
    (site, cluster), host = max(seen)
    verdict(
        False,
        (
            f"within 35 s the quick server a1 reached {site} ms in its site's scope, while it had"
            f" {cluster} ms in the cluster's; a host read {host} ms in the site's scope"
        ),
        late=site >= 5,
    )
