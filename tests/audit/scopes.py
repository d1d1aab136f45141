"""Episodes in which scopes come, go and lose their time."""

import random
import time

from director import Director


def draw_regions(draw: random.Random, sites: dict[str, int]) -> dict[str, list[str]]:
    regions: dict[str, list[str]] = {}
    for site in [site for site, servers in sites.items() if servers]:
        if name := draw.choice(("r1", "r1", "r1", "r2", None)):
            regions.setdefault(name, []).append(site)
    return regions


def regions_change(director: Director) -> None:
    """Some sites hear of it late, and go on in the region that they were in."""
    cluster, draw = director.cluster, director.random
    for _ in range(draw.randint(1, 3)):
        site = draw.choice(list(director.plan.sites))
        if draw.random() < 0.6 and 2 * director.plan.sites[site] < len(cluster.servers) - 1:
            cluster.cut(director.in_site(site))
        director.set_regions(draw_regions(draw, director.plan.sites), timeout=2)
        director.sleep(0, 1.5)
        cluster.cuts.clear()
        cluster.apply_network()


def region_returns(director: Director) -> None:
    """It is ended, and made again under its name, while a host still has the old one's span."""
    cluster = director.cluster
    regions = director.status["regions"]
    director.take_away(director.random.choice(cluster.hosts))
    director.set_regions({})
    director.sleep(0, 2)
    director.set_regions(regions)
    time.sleep(1)


def site_is_cut_off(director: Director) -> None:
    """Meanwhile the wall clocks pull all times the other way, and its servers may reboot."""
    cluster, draw = director.cluster, director.random
    site = director.in_site(draw.choice(list(director.plan.sites)))
    cluster.cut(site, both=draw.random() < 0.7)
    cluster.set_walls(time.time_ns() + director.jump(10 ** 9, 10 ** 12))
    director.sleep(1, 4)
    if draw.random() < 0.5 and any(server not in site for server in cluster.servers):
        for node in site:
            if not node.is_host:
                cluster.power_off(node)
                cluster.start(node)
        director.sleep(0, 1)


def site_is_rebuilt(director: Director) -> None:
    """All its servers are removed, and come back blank. A host of it hears nothing of that."""
    cluster = director.cluster
    host = director.pick_host()
    site = [server for server in director.members if server.site == host.site]
    if len(director.members) - len(site) < 2:
        return
    director.take_away(host)
    for server in site:
        cluster.change("remove", server, 20)
        cluster.power_off(server)
        cluster.replace_disk(server, None)
    director.sleep(0, 2)
    for server in site:
        director.add(server)
    time.sleep(1)


EPISODES = [regions_change, region_returns, site_is_cut_off, site_is_rebuilt]
