"""Faults, within the documented assumptions. Each episode starts from a healthy cluster."""

import concurrent.futures
import threading
import time
from collections.abc import Callable

from cluster import Node
from director import Director
from record import MS, REMOTE, SECOND, TOO_WIDE
from storm import Storm


def steerer_crashes(director: Director) -> None:
    director.owe(down=[director.steerer])
    with director.cluster.window("crash"):
        director.cluster.kill(director.steerer)
        time.sleep(3.4)


def steerer_wakes(director: Director) -> None:
    director.cluster.pause(director.steerer)
    director.await_successor()
    director.sleep(0, 0.5)


def steerer_returns(director: Director) -> None:
    """It comes back just as its successor stops, so only the followers can turn it away."""
    cluster = director.cluster
    if director.plan.relay_lan:
        cluster.cut([director.steerer])
        cluster.pause(director.await_successor())
        cluster.cuts.clear()
        cluster.apply_network()
        time.sleep(0.4)


def host_is_stranded(director: Director) -> None:
    cluster = director.cluster
    hosts = director.random.sample(cluster.hosts, 2)
    cluster.kill(hosts[0])
    if director.plan.relay_lan:
        cluster.cut(hosts[1:])
    else:
        cluster.pause(hosts[1])
    if director.plan.seconds_to_refuse < 20:
        time.sleep(director.plan.seconds_to_refuse)
    else:
        # Where that would take minutes, a jump of one clock widens the span just as well.
        for host in hosts:
            director.excuse("parted", host)
            cluster.bend(host, "counter", 2 * (director.plan.refuse_ms - 6) * MS)
        time.sleep(1)
        for host in hosts:
            cluster.bend(host, "counter", 12 * MS)
    with cluster.window("stranded", nodes=[host.name for host in hosts], error=TOO_WIDE):
        time.sleep(0.5)


def coordinator_crashes(director: Director) -> None:
    """First at some moment of a change, and then right after one."""
    cluster = director.cluster
    killer = threading.Timer(director.random.uniform(0, 0.06), cluster.kill, [director.steerer])
    killer.start()
    director.toggle_spare(20)
    killer.join()
    director.settle()
    director.toggle_spare(20)
    cluster.power_off(director.steerer)
    if director.random.random() < 0.5:
        director.spoil_disk(director.random.choice(cluster.servers), True)
    director.await_successor()


def changes_oppose(director: Director) -> None:
    """Both must be acknowledged, in either order."""
    cluster, spare = director.cluster, director.random.choice(director.cluster.spares)
    with concurrent.futures.ThreadPoolExecutor() as threads:
        if not all(threads.map(lambda verb: cluster.change(verb, spare, 20), ("add", "remove"))):
            cluster.enter("failure", text=f"opposite changes of {spare.name} did not both succeed")


def stale_servers_meet(director: Director) -> None:
    let_stale_servers_meet(director, lambda server: director.spoil_disk(server, True))


def let_stale_servers_meet(director: Director, forget: Callable[[Node], None]) -> None:
    """Those that missed a change, with some that have forgotten it, must not make a majority."""
    cluster, members = director.cluster, director.members
    quorum = len(members) // 2 + 1
    missed = director.random.sample([each for each in members if each is not director.steerer],
                                    (len(members) - 2) // 2)
    forgetful = director.random.sample([each for each in cluster.servers if each not in missed],
                                       quorum - len(missed))
    for server in missed:
        cluster.kill(server)
    director.toggle_spare(20)
    for server in cluster.servers + cluster.spares:
        cluster.pause(server)
    for server in forgetful:
        forget(server)
    time.sleep(0.1)
    with cluster.window("stale", nodes=[server.name for server in forgetful]):
        for server in forgetful:
            cluster.start(server)
        time.sleep(0.3)
        with cluster.window("mute"):
            cluster.ask(REMOTE, "command", "now", "--remote", "--timeout", 1.8,
                        "--config", cluster.site_config(forgetful[0].site))
        for server in missed:
            cluster.start(server)
        time.sleep(0.8)
        cluster.status()


def one_clock_jumps(director: Director) -> None:
    """With the agent paused, only the library stands between the jump and a wrong answer."""
    for host in director.cluster.hosts[1:]:
        director.excuse("parted", host)
        director.cluster.pause(host)
        director.cluster.bend(host, director.random.choice(("counter", "witness")),
                              director.jump(5 * MS, 8 * MS))
    time.sleep(0.2)


def host_clocks_jump(director: Director) -> None:
    host = director.random.choice(director.cluster.hosts)
    director.excuse("wild", host)
    # No window is promised for a jump that a round trip could hide.
    director.lie(host, int((20 + 2 * director.plan.floor_ms + director.plan.wan_ms) * MS))
    time.sleep(0.3)


def server_clocks_lie(director: Director) -> None:
    """One server in each site that can outvote it."""
    cluster = director.cluster
    liars = [director.random.choice([each for each in cluster.servers if each.site == site])
             for site, count in director.plan.sites.items() if count >= 3]
    if director.plan.sites[director.steerer.site] >= 3 and director.random.random() < 0.4:
        liars = [director.steerer]
    for liar in liars:
        if director.random.random() < 0.6:
            director.lie(liar, MS // 10)
        else:
            cluster.bend(liar, "rate", director.jump(20_000, 300_000))
    director.sleep(1, 2)
    for liar in liars:
        director.drift(liar)
    time.sleep(0.5)


def machines_reboot(director: Director) -> None:
    """Every server, or one site's, with or without the hosts."""
    cluster = director.cluster
    nodes = director.random.choice((cluster.nodes, director.in_site(director.steerer.site)))
    with_hosts = director.random.random() < 0.4 and director.plan.seconds_to_refuse < 20
    survivor = director.random.choice(cluster.hosts + cluster.servers[:len(cluster.servers) // 8])
    if with_hosts:
        cluster.pause(survivor)
    for node in nodes:
        if node is not survivor if with_hosts else not node.is_host:
            cluster.power_off(node)
            cluster.bend(node, "wall", director.jump(MS, 100 * SECOND))
    director.sleep(0, 1)
    if with_hosts:
        for node in nodes:
            cluster.start(node)
        time.sleep(director.random.uniform(0.5, 1.5) * director.plan.seconds_to_refuse)


def walls_are_wrong(director: Director) -> None:
    """Cluster time then runs at the limit of its rate."""
    by = director.jump(SECOND, 1000 * SECOND)
    for server in director.cluster.servers + director.cluster.spares:
        director.cluster.bend(server, "wall", by)


def members_leave_and_return(director: Director) -> None:
    """A whole site if the others can go on, or else the steerer. Some never hear of it."""
    cluster = director.cluster
    leaving = [each for each in director.members if each.site == director.steerer.site]
    if len(director.members) - len(leaving) < 3:
        leaving = [director.steerer]
    for server in leaving:
        if director.random.random() < 0.5:
            cluster.pause(server)
        cluster.change("remove", server, 20)
    director.sleep(0, 2)
    for server in leaving:
        cluster.resume(server)
    director.sleep(0, 1)
    for server in leaving:
        if director.random.random() < 0.5:
            director.spoil_disk(server, director.random.random() < 0.5)
            cluster.start(server)
        cluster.change("add", server, 20)


def majority_is_lost(director: Director) -> None:
    """The runbook's way back."""
    cluster, members = director.cluster, director.members
    lost = director.random.sample(members, len(members) // 2 + 1)
    for server in lost:
        cluster.power_off(server)
        cluster.replace_disk(server, None)
    director.sleep(1, 3)
    director.recover()
    director.sleep(0, 1)
    for server in lost:
        cluster.start(server)
        cluster.change("add", server, 20)


def everything_reboots(director: Director) -> None:
    cluster = director.cluster
    by = director.jump(SECOND, 10_000 * SECOND)
    for node in cluster.nodes:
        cluster.power_off(node)
        cluster.bend(node, "wall", by)
    for node in cluster.nodes:
        cluster.start(node)
    director.await_steerer()
    cluster.admin("recover", "--no-host-survived", "--yes")
    if by < 0:  # no era may begin yet, so the operator sets the wall clocks right
        time.sleep(2)
        for server in cluster.servers + cluster.spares:
            cluster.bend(server, "wall", -by)
    cluster.admin("recover", "--no-host-survived", "--trust-wall-clocks", "--yes")


def storm(director: Director) -> None:
    Storm(director).run(30)


def liar_in_a_storm(director: Director) -> None:
    """Its peers may be away at any moment."""
    cluster = director.cluster
    liars = [each for each in cluster.servers if director.plan.sites[each.site] >= 3]
    if not liars:
        return
    liar = director.random.choice(liars)
    faults = Storm(director, liar)
    faults.run(5)
    director.lie(liar, MS // 2)
    if director.random.random() < 0.3:
        faults.restart(liar)
    faults.run(8)


def liar_returns(director: Director) -> None:
    """Its clocks go wrong while no peer can see it."""
    cluster = director.cluster
    liars = [each for each in cluster.servers if director.plan.sites[each.site] >= 3]
    for liar in director.random.sample(liars, min(len(liars), 1)):
        director.take_away(liar)
        director.sleep(0, 1.5)
        cluster.bend(liar, "all", director.jump(MS // 2, SECOND))
        director.sleep(0, 0.5)


def wild_host_meets_reboot(director: Director) -> None:
    """Rebooted servers take their time from hosts, one of which is wrong."""
    cluster = director.cluster
    if director.plan.hosts_per_site < 3:
        return
    host = director.random.choice(cluster.hosts)
    for node in director.random.choice((cluster.nodes, director.in_site(host.site))):
        if not node.is_host:
            cluster.power_off(node)
    director.excuse("wild", host)
    director.lie(host, 50 * MS)
    director.sleep(0, 1)


def every_disk_goes_back(director: Director) -> None:
    """Either a change outlasts that, or the servers wait for an operator."""
    cluster, rebooting = director.cluster, director.losable_disks()
    director.toggle_spare(20)
    for server in cluster.servers + cluster.spares:
        cluster.kill(server)
    for server in cluster.servers + cluster.spares:
        cluster.replace_disk(server, director.random.choice(director.old_disks[server]))
        if server in rebooting:
            cluster.power_off(server)
        cluster.start(server)
    time.sleep(3)
    if not cluster.status()["steerer"]:
        director.recover()


def change_meets_blackout(director: Director) -> None:
    cluster = director.cluster
    director.toggle_spare(20)
    for server in cluster.servers + cluster.spares:
        cluster.power_off(server)
    for server in director.losable_disks():
        director.spoil_disk(server, True)


def absent_host_jumps(director: Director) -> None:
    """The window must come even if the agent is dead, paused or cut off at the time."""
    cluster, host = director.cluster, director.random.choice(director.cluster.hosts)
    if director.plan.oscillator_ppm > 1000:
        return  # drift would hide the jump
    director.excuse("wild", host)
    director.take_away(host)
    director.sleep(0, 0.7)
    cluster.bend(host, "all", director.jump(50 * MS, 2 * SECOND))
    director.sleep(0, 0.7)
