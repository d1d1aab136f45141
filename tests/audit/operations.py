"""Planned changes, made by the book while some nodes are away or fail."""

import itertools
import shutil
import time
from collections.abc import Sequence

import episodes
from director import Director
from record import SECOND


def floors_are_lowered(director: Director) -> None:
    """Each link then gets quicker one way and slower the other, so that no round trip tells."""
    cluster, plan, draw = director.cluster, director.plan, director.random
    pairs = list(itertools.combinations(plan.sites, 2))
    by_ms = min(plan.floor_ms, 2)
    if not by_ms or not pairs:
        return

    def declare(floor_ms: float) -> None:
        words = [f"--floor={one},{two},{floor_ms}" for one, two in pairs]
        director.wait_for(lambda: cluster.admin("settings", "set", *words)[0] == 0, "the floors")

    host, server = cluster.hosts[-1], draw.choice(director.members)
    if 2 * sum(each.site == server.site for each in director.members) < len(director.members):
        cluster.cut(director.in_site(server.site))
        director.sleep(0, 3)
    director.take_away(host)
    declare(plan.floor_ms - by_ms)
    director.sleep(0.2, 1)
    for pair in pairs:
        one, two = draw.sample(pair, 2)
        cluster.delays[one, two], cluster.delays[two, one] = -by_ms, by_ms
    cluster.cuts.clear()
    cluster.apply_network()
    cluster.resume(host)
    cluster.start(host)
    director.sleep(1, 3)
    director.reroute()
    # The command refuses a floor that the packets which servers remember would beat. Those lose
    # their worth only as far as the oscillators stay inside their bound.
    for server in cluster.servers + cluster.spares:
        cluster.bend(server, "rate", 0)
    time.sleep(0.1)
    declare(plan.floor_ms)
    for server in cluster.servers + cluster.spares:
        director.drift(server)


def steering_is_retuned(director: Director) -> None:
    """Frames and holds change their length, and anchors their number, just before a fault."""
    cluster, draw = director.cluster, director.random

    def tune(frame_ms: int, takeover_ms: int, anchors: int, sites: Sequence[str]) -> None:
        words = [f"--frame-ms={frame_ms}", f"--takeover-ms={takeover_ms}",
                 f"--anchors-per-site={anchors}",
                 f"--anchor-sites={','.join(sites)}" if sites else "--anchor-all-sites"]
        director.wait_for(lambda: cluster.admin("settings", "set", *words)[0] == 0, "the settings")

    tune(*draw.choice(((10, 150), (200, 600), (50, 1200))), draw.randint(3, 6),
         [director.steerer.site] if draw.random() < 0.5 else [])
    director.sleep(0, 2)
    director.await_steerer()
    fault = draw.choice((episodes.steerer_wakes, episodes.server_clocks_lie, episodes.storm,
                         episodes.machines_reboot, episodes.majority_is_lost,
                         episodes.change_meets_blackout))
    cluster.enter("episode", name=f"{fault.__name__}, retuned")
    fault(director)
    director.end_faults()
    tune(50, 250, 3, director.plan.anchor_sites)


def server_changes_site(director: Director) -> None:
    """It is removed and added again, and keeps its disk."""
    cluster, server = director.cluster, director.random.choice(director.cluster.spares)
    director.add(server)
    director.sleep(1, 2)
    if director.random.random() < 0.5:
        cluster.kill(server)
    director.wait_for(lambda: cluster.change("remove", server), f"the removal of {server.name}")
    cluster.kill(server)
    if director.plan.floor_ms:  # it has to travel, or its last packets would beat its new floors
        cluster.power_off(server)
    server.site = director.random.choice(list(director.plan.sites))
    cluster.apply_network()
    cluster.configure(server)
    director.add(server)
    time.sleep(1)


def migration_is_undone(director: Director) -> None:
    """All servers run on other machines for a while. The first ones never reboot."""
    cluster = director.cluster
    servers = cluster.servers + cluster.spares
    for server in servers:
        cluster.kill(server)
    disks = {server: cluster.saved_state(server) for server in servers}
    for server in servers:
        cluster.note(server).rename(cluster.memory / f"{server.name}.left")
        server.elsewhere = True
        cluster.configure(server)
        cluster.power_off(server)
    cluster.set_walls(time.time_ns() + director.jump(100 * SECOND, 1000 * SECOND))
    director.settle()
    director.sleep(2, 6)
    for server in servers:
        cluster.replace_disk(server, disks[server])
    for server in servers:
        shutil.rmtree(cluster.note(server))
        (cluster.memory / f"{server.name}.left").rename(cluster.note(server))
        server.elsewhere = False
        cluster.configure(server)


EPISODES = [floors_are_lowered, steering_is_retuned, server_changes_site, migration_is_undone]
