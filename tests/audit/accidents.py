"""Ordinary accidents of operators and clouds, in which time could start on too little evidence."""

import shutil
import time
from collections.abc import Iterable

import episodes
import host_accidents
import scopes
from cluster import OUTSIDE, Node
from director import Director
from old_disks import HOSTS_CALL_WITHIN, reboot_on, set_walls_right
from record import MS, SECOND, real_time

ENOUGH_HOSTS = 3  # to hand the time back with nobody's word
AT_ONCE = "--no-host-survived", "--trust-wall-clocks", "--yes"


def reboot(director: Director, nodes: Iterable[Node]) -> None:
    nodes = list(nodes)
    for node in nodes:
        director.cluster.power_off(node)
    for node in nodes:
        director.cluster.start(node)


def while_readable(director: Director, seconds: float) -> float:
    """As much of that as leaves the hosts a span to hand back."""
    return min(seconds, director.plan.seconds_to_refuse / 3)


def vouch_for(director: Director, hosts: list[Node]) -> None:
    """Only these have the time, and rightly. If they are few, the servers may ask for a word."""
    cluster = director.cluster
    for host in hosts:
        cluster.resume(host)
        cluster.start(host)
    if len(hosts) < ENOUGH_HOSTS:
        director.await_steerer()
        time.sleep(HOSTS_CALL_WITHIN)
        # It is refused while the servers remember a wrong host, even one that has rebooted since.
        director.wait_for(lambda: cluster.admin("recover", "--trust-hosts", "--yes")[0] == 0
                          or "--trust-hosts" not in str(cluster.status()["waits"]), "the word")


def survivor_is_cut_off(director: Director) -> None:
    """All else reboots, so "no host survived" is true. But one server still has the old time."""
    cluster, draw = director.cluster, director.random
    survivor = draw.choice(director.members)
    near = [host for host in cluster.hosts if host.site == survivor.site][:1]
    rest = [node for node in cluster.nodes if node is not survivor and node not in near]
    for host in cluster.hosts:
        cluster.power_off(host)
    cluster.cut([survivor, *near], [*rest, OUTSIDE])
    if not director.plan.relay_lan:
        cluster.pause(survivor)
    reboot(director, [node for node in rest if not node.is_host])
    time.sleep(while_readable(director, 2))
    if cluster.status()["steerer"]:
        cluster.admin("recover", *AT_ONCE, timeout=2)
    for host in cluster.hosts:
        cluster.start(host)
    director.sleep(1, min(director.plan.seconds_to_refuse, 5))  # its span may be past the limit
    if director.plan.sources_needed(survivor.site) > 1 and director.plan.seconds_to_refuse > 20:
        # One server is not believed. Now that it answers, the word can be taken.
        director.end_faults()
        director.await_steerer()
        time.sleep(HOSTS_CALL_WITHIN)
        cluster.admin("recover", *AT_ONCE, timeout=20)


def survivor_is_overlooked(director: Director) -> None:
    """The operator says that no host survived, while one that did is asking the servers."""
    cluster, survivor = director.cluster, director.pick_host()
    cluster.set_walls(time.time_ns() + director.jump(100 * SECOND, 10_000 * SECOND))
    reboot(director, [node for node in cluster.nodes if node is not survivor])
    director.await_steerer()
    time.sleep(HOSTS_CALL_WITHIN)
    flags = director.random.choice(((), ("--trust-wall-clocks",)))
    if director.plan.seconds_to_refuse > 20:
        cluster.admin("recover", "--no-host-survived", *flags, "--yes", timeout=2)
    vouch_for(director, [survivor])


def recovery_is_hasty(director: Director) -> None:
    """The operator is cut off with one server. A host that reaches all knows better."""
    cluster, members = director.cluster, director.members
    # In a site of up to three, hosts ask every server.
    pairs = [(server, host) for server in members for host in director.sound_hosts
             if host.site == server.site and sum(each.site == host.site for each in members) <= 3]
    if not director.plan.relay_lan or not pairs or len(members) < 3:
        return
    alone, bridge = director.random.choice(pairs)
    follower = [host for host in cluster.hosts if host is not bridge][:1]
    others = [server for server in cluster.servers + cluster.spares if server is not alone]
    cluster.cut([alone, *follower], others)
    director.toggle_spare(20)
    cluster.cut([OUTSIDE], others)
    time.sleep(3)
    start = real_time()
    cluster.enter("false word", start, code=cluster.admin("recover", "--yes")[0])
    time.sleep(2)


def first_disks_are_put_back(director: Director) -> None:
    """Every agent is down meanwhile, but one that has just booted. Then a script runs `found`."""
    cluster = director.cluster
    if cluster.founders != cluster.servers:
        return  # the founders alone would be strays
    set_walls_right(director)
    booted = director.pick_host()
    with cluster.window("recover"):  # such disks have lost every change
        for node in cluster.hosts + cluster.spares:
            cluster.kill(node)
        reboot_on(director, {server: director.first_disks[server] for server in cluster.servers})
        reboot(director, [booted])
        time.sleep(while_readable(director, director.random.uniform(1, 8)))
        for host in cluster.hosts:
            cluster.start(host)
        time.sleep(HOSTS_CALL_WITHIN)
        cluster.admin("found", timeout=1)
    director.recover()
    director.frameless_era = director.status["era"]
    vouch_for(director, director.sound_hosts)


def wild_host_calls_first(director: Director) -> None:
    """All servers reboot, and for a while hear only a host whose clocks have jumped."""
    cluster, wild = director.cluster, director.pick_host()
    for node in cluster.servers + cluster.spares:
        cluster.power_off(node)
    for host in cluster.hosts:
        if host is not wild:
            cluster.pause(host)
    # The word is true only once this host has rebooted. It then never syncs on the wrong span,
    # which is when it would report a window.
    needs_word = len(director.sound_hosts) < ENOUGH_HOSTS
    director.excuse("astray" if needs_word else "wild", wild)
    cluster.bend(wild, "all", abs(director.jump(100 * SECOND, 10_000 * SECOND)))
    for node in cluster.servers + cluster.spares:
        cluster.start(node)
    time.sleep(while_readable(director, 4))
    if needs_word:
        reboot(director, [wild])
    vouch_for(director, director.sound_hosts)


def one_of_two_jumps(director: Director) -> None:
    """All but two of a site's servers are down."""
    cluster, members = director.cluster, director.members
    sites = [[each for each in members if each.site == site] for site in director.plan.sites
             if director.plan.sources_needed(site) > 1]
    sites = [site for site in sites if len(site) >= 2 and 2 * (len(site) - 2) < len(members)]
    if not sites:
        return
    site = director.random.choice(sites)
    wild, _, *down = director.random.sample(site, len(site))
    for server in down:
        cluster.kill(server)
    director.sleep(0, 3)
    director.lie(wild, MS // 2)
    director.sleep(1, 2)


def lone_server_lies(director: Director) -> None:
    """Its site's other servers are away, or its rack is cut off with a host."""
    cluster, draw = director.cluster, director.random
    candidates = director.maskable()
    if not candidates:
        return
    wild = draw.choice(candidates)
    if director.plan.relay_lan and draw.random() < 0.5:
        near = [host for host in director.sound_hosts if host.site == wild.site][:1]
        cluster.cut([wild, *near])
    else:
        for peer in director.in_site(wild.site):
            if peer is not wild and not peer.is_host:
                director.take_away(peer)
    time.sleep(while_readable(director, draw.uniform(0, 3)))
    if draw.random() < 0.5:
        director.lie(wild, MS // 2)
    else:
        cluster.bend(wild, "rate", director.jump(2 * director.plan.oscillator_ppm, 50_000))
    director.sleep(1, 3)
    director.drift(wild)


def steerer_runs_wild_in_the_wait(director: Director) -> None:
    """All else reboots, and a host that can't be heard goes on reading. Steerers come and go."""
    cluster, wait = director.cluster, director.plan.seconds_to_refuse
    if wait > 20:
        return
    survivor = director.pick_host()
    cluster.kill(survivor)
    for server in cluster.servers + cluster.spares:
        cluster.power_off(server)
        # Past the saved horizon, so that the count alone holds the era back.
        cluster.bend(server, "wall", 100 * SECOND)
    reboot(director, [node for node in cluster.nodes if node is not survivor])
    director.await_steerer()
    wild = director.steerer
    if director.random.random() < 0.5:
        cluster.bend(wild, "all", int(director.random.uniform(2, 100) * wait * SECOND))
    else:
        cluster.bend(wild, "rate", 300_000)
    time.sleep(wait / 2)
    cluster.admin("steer", "transfer", timeout=1)
    time.sleep(wait * 0.4)
    if director.plan.sites[wild.site] < 3:  # nobody could outvote it once the era has begun
        director.drift(wild)
    time.sleep(wait * 0.6)
    director.drift(wild)


def deaf_steerer_is_asked(director: Director) -> None:
    """It takes up a change that no majority will ever hold."""
    cluster, deaf = director.cluster, director.steerer
    if not director.plan.relay_lan:
        return
    cluster.cut([node for node in cluster.nodes if node is not deaf], [deaf], both=False)
    director.toggle_spare(0.15)
    end = time.monotonic() + 2
    while time.monotonic() < end:
        cluster.status()


def snapshots_are_restored(director: Director) -> None:
    """Servers get back their notes and clocks with their disks. Only VMClock says so."""
    cluster, taken = director.cluster, real_time()
    disks = {server: cluster.saved_state(server) for server in cluster.servers}
    for server in cluster.servers:
        cluster.pause(server)
        shutil.copytree(cluster.note(server), cluster.folder / "snapshots" / server.name,
                        dirs_exist_ok=True)
        cluster.resume(server)

    def restore(server: Node) -> None:
        cluster.replace_disk(server, disks[server])
        shutil.copytree(cluster.folder / "snapshots" / server.name, cluster.note(server),
                        dirs_exist_ok=True)
        for hand in ("counter", "witness"):
            cluster.bend(server, hand, taken + 200 * MS - real_time())
        cluster.announce_restore(server)

    time.sleep(0.3)
    episodes.let_stale_servers_meet(director, restore)


def servers_thaw(director: Director) -> None:
    """Several of a site, on one hypervisor. Only their wall clocks keep the time."""
    cluster, draw = director.cluster, director.random
    site = [each for each in director.members if each.site == director.steerer.site]
    frozen = draw.sample(site, draw.randint(1, len(site)))
    for server in frozen:
        cluster.pause(server)
    length = int(while_readable(director, draw.uniform(0.2, 2)) * SECOND)
    time.sleep(length / SECOND)
    for server in frozen:
        for hand in ("counter", "witness"):
            cluster.bend(server, hand, -length)
    for server in frozen:
        cluster.resume(server)
    time.sleep(1)


def site_thaws(director: Director) -> None:
    """With its hosts. The step of its servers' wall clocks also corrects an older error."""
    cluster, draw = director.cluster, director.random
    sites = [site for site in director.plan.sites if director.gives_time(site)]
    if len(sites) < 2:
        return  # nobody outside the freeze could set it right
    frozen = director.in_site(draw.choice(sites))
    for node in frozen:
        if node.is_host:
            director.excuse("warned", node)
        cluster.pause(node, readers_too=True)
    length = int(while_readable(director, draw.uniform(0.05, 0.5)) * SECOND)
    time.sleep(length / SECOND)
    error = int(draw.uniform(0, 10) * length)
    for node in frozen:
        for hand in ("counter", "witness"):
            cluster.bend(node, hand, -length)
        if not node.is_host:
            cluster.bend(node, "wall", error)
    if draw.random() < 0.5:  # the network comes back slow
        cluster.delays = {(one, two): 1.1 * length / MS for one in sites for two in sites}
        cluster.apply_network()
    for node in frozen:
        cluster.resume(node)
    time.sleep(1.5)
    director.reroute()


def half_is_lost(director: Director) -> None:
    """The other half has a part in every majority, so `recover` costs no width."""
    cluster = director.cluster
    if len(director.members) % 2:
        director.toggle_spare(20)
        director.settle()
    members = director.random.sample(director.members, len(director.members))
    keepers = {server.site: server for server in members}.values()
    lost = [server for server in members if server not in keepers][:len(members) // 2]
    if 2 * len(lost) != len(members):
        return
    for server in lost:
        cluster.power_off(server)
        cluster.replace_disk(server, None)
    director.sleep(1, 6)
    director.recover()
    director.owe(down=lost)
    with cluster.window("recovered"):
        time.sleep(3.4)
    for server in lost:
        director.add(server)


def servers_move(director: Director) -> None:
    """Up to all but one come back at new addresses, and later at their old ones.

    Some reboot on the way, but each site keeps its time.
    """
    cluster, draw = director.cluster, director.random
    movers = draw.sample(director.members, draw.randrange(len(director.members)))
    keepers = {server.site: server for server in director.members}.values()
    for moved in True, False:
        for server in movers:
            cluster.kill(server)
            if server not in keepers and draw.random() < 0.5:
                cluster.power_off(server)
            server.moved = moved
        for server in movers:
            cluster.configure(server)
        director.settle()


COMBINABLE = [survivor_is_cut_off, survivor_is_overlooked, recovery_is_hasty,
              first_disks_are_put_back, wild_host_calls_first, one_of_two_jumps,
              steerer_runs_wild_in_the_wait, deaf_steerer_is_asked, snapshots_are_restored,
              servers_thaw, lone_server_lies]


def accidents_combine(director: Director) -> None:
    """One of a host and one of the servers, after a change of regions, among replays."""
    cluster, draw = director.cluster, director.random
    cluster.weather["replay"] = draw.choice((0, 0.2))
    director.reroute()
    if draw.random() < 0.5:
        director.set_regions(scopes.draw_regions(draw, director.plan.sites))
    for accident in draw.choice(host_accidents.COMBINABLE), draw.choice(COMBINABLE):
        cluster.enter("episode", name=f"{accident.__name__}, combined")
        accident(director)


EPISODES = [*COMBINABLE, site_thaws, half_is_lost, servers_move, accidents_combine]
