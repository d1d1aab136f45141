"""Faults, within the documented assumptions. Each episode starts from a healthy cluster."""

import contextlib
import random
import threading
import time
from collections.abc import Callable

from cluster import Cluster, Node
from record import MS, REMOTE, SECOND, TOO_WIDE, Entry

SETTLE_SECONDS = 90


class Stuck(Exception):
    """The cluster did not come back."""


class Director:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.plan = cluster.plan
        self.random = random.Random(seed)
        self.status: Entry = {}
        self.old_disks = {server: [cluster.saved_state(server)] for server in cluster.servers}
        self.until_settled = contextlib.ExitStack()

    @property
    def steerer(self) -> Node:
        named = [node for node in self.cluster.nodes if node.name == self.status["steerer"]]
        return named[0]

    @property
    def members(self) -> list[Node]:
        return [node for node in self.cluster.nodes if node.name in self.status["members"]]

    def in_site(self, site: str) -> list[Node]:
        return [node for node in self.cluster.nodes if node.site == site]

    def sleep(self, least: float, most: float) -> None:
        time.sleep(self.random.uniform(least, most))

    def jump(self, least_ns: float, most_ns: float) -> int:
        size: float = least_ns * (most_ns / least_ns) ** self.random.random()
        return int(size) * self.random.choice((-1, 1))

    def drift(self, node: Node) -> None:
        """As fast or as slow as the bound allows."""
        self.cluster.bend(node, "rate", self.random.choice((-1, 1)) * self.plan.oscillator_ppm)

    def reroute(self) -> None:
        """All of each link's extra delay goes one way, which is the worst case."""
        self.cluster.delays = {
            (one, two) if self.random.random() < 0.5 else (two, one):
            self.random.uniform(0.3, 1) * self.plan.wan_ms
            for one in self.plan.sites for two in self.plan.sites if one < two}
        self.cluster.apply_network()

    def healthy(self) -> bool:
        self.status = self.cluster.status()
        reads = [self.cluster.latest_read(host) for host in self.cluster.hosts]
        return bool(self.status["steerer"]) and all(
            state in ("steering", "following") and width is not None
            for state, width in self.status["members"].values()
        ) and all(read and read.error == 0 and read.half_width < 4.5 * MS for read in reads)

    def wait_for(self, reached: Callable[[], bool], what: str) -> None:
        deadline = time.monotonic() + SETTLE_SECONDS
        while not reached():
            if time.monotonic() > deadline:
                raise Stuck(f"{what} did not come in {SETTLE_SECONDS} s: {self.status}")
            time.sleep(0.1)

    def settle(self) -> None:
        cluster = self.cluster
        cluster.cuts.clear()
        cluster.weather = dict.fromkeys(cluster.weather, 0.0)
        cluster.apply_network()
        for node in cluster.nodes:
            cluster.resume(node)
            cluster.start(node)
        with self.until_settled, cluster.window("settle"):
            self.wait_for(self.healthy, "health")
        with cluster.window("calm"):
            time.sleep(0.4)
        self.wait_for(self.healthy, "health")
        for server, disks in self.old_disks.items():
            disks.append(cluster.saved_state(server))

    def excuse(self, what: str, node: Node, **details: object) -> None:
        """Opens a window that lasts until the cluster has been healthy for some rounds."""
        self.until_settled.enter_context(self.cluster.window(what, node=node.name, **details))
        if what == "wild":
            self.until_settled.callback(time.sleep, 1 + 5 * self.plan.poll_ms / 1000)

    def spoil_disk(self, server: Node, reboot: bool) -> None:
        old = self.random.choice(self.old_disks[server]) or b""
        self.cluster.replace_disk(server, self.random.choice((old, old, None, old[:-9])))
        if reboot:
            self.cluster.power_off(server)

    def toggle_spare(self, timeout: float) -> None:
        spare = self.random.choice(self.cluster.spares)
        self.cluster.change("remove" if spare in self.members else "add", spare, timeout)


def steerer_crashes(director: Director) -> None:
    with director.cluster.window("crash"):
        director.cluster.kill(director.steerer)
        time.sleep(3.4)


def steerer_returns(director: Director) -> None:
    """It is paused or cut off until it has a successor, and then goes on where it was."""
    cluster, former = director.cluster, director.steerer
    if director.random.random() < 0.5 or not director.plan.relay_lan:
        cluster.pause(former)
    else:
        cluster.cut([former], both=director.random.random() < 0.5)
    director.wait_for(lambda: cluster.status()["steerer"] not in (None, former.name), "a successor")
    director.sleep(0, 0.5)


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
    if director.random.random() < 0.5:
        director.spoil_disk(director.random.choice(cluster.servers), True)
    cluster.power_off(director.steerer)
    director.wait_for(lambda: len(director.members) < 5 or bool(cluster.status()["steerer"]),
                      "a successor")


def stale_servers_meet(director: Director) -> None:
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
        director.spoil_disk(server, True)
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


def host_clocks_jump(director: Director) -> None:
    host = director.random.choice(director.cluster.hosts)
    director.excuse("wild", host, reported=True)
    director.cluster.bend(host, "all", director.jump(50 * MS, 200 * MS))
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
            cluster.bend(liar, "all", director.jump(MS, 100 * SECOND))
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
    survivor = director.random.choice(cluster.hosts)
    if with_hosts:
        cluster.pause(survivor)
    for node in nodes:
        if not node.is_host or (with_hosts and node is not survivor):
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
