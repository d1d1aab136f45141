"""Right: a cluster whose servers 0.7.0 has left without cluster time has it again once they are
upgraded, with no other command, and no read is out of order.
Trigger: at level 4 both sites began eras of their own, and at the rise servers of 0.7.0 took those
for the cluster's. That is a race, so the scene is tried up to six times. With the argument `late`,
hosts refuse cluster time before the upgrade begins. In the control no site has had such an era."""

import os
import sys
from time import sleep

import net
from net import Net, until, verdict
from upgrading import THIS, all_scopes_steered, cluster_of, give_own_era, programs, replace

CONTROL, LATE = "control" in sys.argv, "late" in sys.argv


def timeless(w: Net) -> list[str]:
    members = w.status().get("members", [{"name": "all"}])
    return [one["name"] for one in members if one.get("half_width_ns") is None]


def well(w: Net) -> bool:
    narrow = all(w.width(host, scope) < 8 for host in w.hosts for scope in ("cluster", "site"))
    return narrow and not timeless(w) and all_scopes_steered(w)


options = {"flags": ["--feature-level=4"], "rtt_ms": 8, "refuse_ms": 12 if LATE else 250}
with cluster_of("0.6.0", 3, 3, hosts=3, **options) as w:
    w.up(1)
    w.finish()
    for site in "" if CONTROL else "ab":
        give_own_era(w, site)
    net.B = programs("0.7.0")
    for name in w.hosts + w.servers:
        replace(w, name, net.B)
        sleep(1.5 if name in w.servers else 0.2)
    sleep(8)
    lacking = timeless(w)
    if lacking or CONTROL:
        if LATE:
            until(lambda: not any(map(w.now, w.hosts)), 60, "some host keeps cluster time")
        w.record()
        net.B = THIS
        for name in w.hosts + w.servers:
            replace(w, name)
            sleep(1.5 if name in w.servers else 0.2)
        recovered = until(lambda: well(w), 150 if LATE else 40)
        counts = w.finish()
        verdict(
            not recovered or counts["order"],
            f"{lacking} had no cluster time, and after the upgrade {timeless(w)} have none;"
            f" half-widths are {w.widths()} and {w.widths('site')} ms; {counts['refused']} of"
            f" {counts['reads']} reads were refused, and {counts['order']} out of order",
        )
tries = int(os.environ.get("TRIES", 1))
if tries == 6:
    print("could not set the scene: the servers of 0.7.0 keep the cluster's time in each try")
    sys.exit(2)
os.execve(sys.executable, sys.orig_argv, {**os.environ, "TRIES": str(tries + 1), "OWN_NET": ""})
