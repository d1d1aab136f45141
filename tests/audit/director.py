"""What episodes share: the draws, and bringing the cluster back to health."""

import contextlib
import math
import random
import time
from collections.abc import Callable, Sequence

from cluster import Cluster, Node
from record import CLUSTER, MS, REGION, SECOND, Entry, Row

SETTLE_SECONDS = 90


class Stuck(Exception):
    """The cluster did not come back."""


class StillWide(Exception):
    """The cluster came back, but its spans did not narrow in the time that `settle` waits."""


class Director:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.plan = cluster.plan
        self.random = random.Random(seed)
        self.status: Entry = {}
        self.first_disks = {server: cluster.saved_state(server)
                            for server in cluster.servers + cluster.spares}
        # A few founders make a majority of their first roster, so random faults never go that far.
        self.old_disks = {server: [disk if cluster.founders == cluster.servers else None]
                          for server, disk in self.first_disks.items()}
        self.until_settled = contextlib.ExitStack()
        self.parted = False  # one clock of some node has jumped since `settle`
        self.clean_up = contextlib.ExitStack()  # runs as `settle` begins
        self.frameless_era: int | None = None  # in which all disks went back to `init`
        self.sound_hosts = list(cluster.hosts)  # those that this episode has not picked

    @property
    def steerer(self) -> Node:
        named = [node for node in self.cluster.nodes if node.name == self.status["steerer"]]
        return named[0]

    @property
    def members(self) -> list[Node]:
        return [node for node in self.cluster.nodes if node.name in self.status["members"]]

    def in_site(self, site: str) -> list[Node]:
        return [node for node in self.cluster.nodes if node.site == site]

    def maskable(self) -> list[Node]:
        """Servers whose site can outvote them. Mostly those that do the most harm."""
        servers = [each for each in self.members if self.plan.sites[each.site] >= 3]
        anchors = [each for each in servers if each.name in self.status["anchors"]]
        steerer = [each for each in servers if each is self.steerer]
        return self.random.choice((anchors, anchors, steerer, servers)) or anchors or servers

    def pick_host(self) -> Node:
        return self.sound_hosts.pop(self.random.randrange(len(self.sound_hosts)))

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

    def gives_time(self, site: str, down: Sequence[Node] = ()) -> bool:
        running = sum(server.site == site and server not in down for server in self.members)
        return running >= self.plan.sources_needed(site)

    def frameless(self) -> bool:
        """Whether all disks went back to `init` in this era. D is then half the refusal limit."""
        return bool(self.status["era"] == self.frameless_era)

    def offset_lasts(self) -> bool:
        """Whether narrower scopes may stay wider by D for longer than `settle` can wait."""
        fades_in = self.plan.refuse_ms / 2 * 1000 / (self.plan.slew_ppm - self.plan.oscillator_ppm)
        return self.frameless() and fades_in > SETTLE_SECONDS

    def scopes_of(self, host: Node, down: Sequence[Node] = ()) -> list[str | None]:
        """Their names, by kind. A site that gives no time has the cluster's alone."""
        if not self.gives_time(host.site, down):
            return ["cluster", None, None]
        regions = [name for name, sites in self.status["regions"].items() if host.site in sites]
        return ["cluster", regions[0] if regions else None, host.site]

    def read_in(self, host: Node, scope: int, name: str) -> Row | None:
        """The client's latest, unless that is still of a region that the host has left."""
        read = self.cluster.latest_read(host, scope)
        if scope != REGION or read is None:
            return read
        answer = self.cluster.command("now", "--page", self.cluster.page(host), "--scope", name)[1]
        return read if answer.get("timescale", "").endswith(f"{read.scope_id:016x}") else None

    def owe(self, down: Sequence[Node] = ()) -> None:
        """Notes the scopes that each host must have from now on."""
        self.cluster.enter(
            "owed", frameless=self.frameless(), offset_lasts=self.offset_lasts(),
            hosts={host.name: self.scopes_of(host, down) for host in self.cluster.hosts})

    def servers_within(self, site: str, scope: int, limit: float) -> int:
        widths = [self.status["widths"][each.name][scope] for each in self.members
                  if each.site == site]
        return sum(width is not None and width < limit for width in widths)

    def within(self, host: Node, scope: int, name: str, limit: float) -> bool:
        """Its servers must be too, since it may still coast on a span that they can't renew."""
        if scope != CLUSTER and self.offset_lasts():
            limit = math.inf
        read = self.read_in(host, scope, name)
        return bool(read and read.error == 0 and read.half_width < limit) and any(
            self.servers_within(site, scope, limit) >= self.plan.sources_needed(site)
            for site in ([host.site] if self.gives_time(host.site) else self.plan.sites))

    def serves(self, limit: float = math.inf) -> bool:
        """Whether every server works, and every host reads within the limit."""
        states = {state for state, _ in self.status["members"].values()}
        widths = [self.status["widths"][server.name][CLUSTER] for server in self.members
                  if self.gives_time(server.site)]
        return bool(self.status["steerer"]) and states <= {"steering", "following"} and (
            None not in widths) and all(
            self.within(host, scope, name, limit) for host in self.cluster.hosts
            for scope, name in enumerate(self.scopes_of(host)) if name)

    def healthy(self) -> bool:
        self.status = self.cluster.status()
        # Leaves room for the drift until the next rounds, if the oscillators allow that at all.
        drift_per_ms = self.status["drift_bound_ppm"] or 0
        return self.serves(max(4.5 * MS - 2 * self.plan.poll_ms * drift_per_ms, 500 * drift_per_ms))

    def mend_wall_clocks(self) -> None:
        """Episodes leave them hours apart, and `status` asks for this before an era can begin."""
        cluster = self.cluster
        if "behind the hosts'" in str(self.status["waits"]):
            date = max(cluster.walls[server.machine] for server in self.members)
            for host in cluster.hosts:
                if cluster.walls[host.machine] > date:
                    cluster.bend(host, "wall", date - cluster.walls[host.machine])

    def await_health(self) -> None:
        def attended() -> bool:
            healthy = self.healthy()
            self.mend_wall_clocks()
            return healthy

        try:
            self.wait_for(attended, "health")
        except Stuck:
            if self.status["waits"] or not self.serves():
                raise
            raise StillWide from None

    def wait_for(self, reached: Callable[[], bool], what: str) -> None:
        deadline = time.monotonic() + SETTLE_SECONDS
        while not reached():
            if time.monotonic() > deadline:
                raise Stuck(f"{what} did not come in {SETTLE_SECONDS} s: {self.status}")
            time.sleep(0.1)

    def await_successor(self) -> Node:
        former, latest = self.status, self.status

        def replaced() -> bool:
            nonlocal latest
            latest = self.cluster.status()
            return latest["steerer"] not in (None, former["steerer"])

        self.wait_for(replaced, "a successor")
        self.status = latest
        return self.steerer

    def await_steerer(self) -> None:
        def elected() -> bool:
            self.status = self.cluster.status()
            return bool(self.status["steerer"])

        self.wait_for(elected, "a steerer")

    def add(self, server: Node) -> None:
        self.cluster.start(server)
        self.wait_for(lambda: self.cluster.change("add", server), f"a seat for {server.name}")

    def found(self) -> None:
        for node in self.cluster.founders + self.cluster.hosts:
            self.cluster.start(node)
        self.wait_for(lambda: self.cluster.admin("found")[0] == 0, "the founding")
        for server in self.cluster.servers[len(self.cluster.founders):]:
            self.add(server)
        if self.cluster.founders != self.cluster.servers:
            self.declare_unmasked_sites()
        self.set_regions(self.plan.regions)

    def declare_unmasked_sites(self) -> None:
        """A few founders may have needed others than the whole cluster does."""
        words = [f"--{'' if self.plan.sources_needed(site) == 1 else 'no-'}unmasked-site={site}"
                 for site, count in self.plan.sites.items() if count]
        self.wait_for(lambda: self.cluster.admin("settings", "set", *words)[0] == 0, "the settings")

    def set_regions(self, regions: dict[str, list[str]], timeout: float = 20) -> None:
        words: list[str] = []
        for name in self.cluster.status()["regions"].keys() - regions.keys():
            words += "--no-region", name
        for name, sites in regions.items():
            words += "--region", ",".join([name, *sites])
        if words:
            self.cluster.admin("settings", "set", *words, timeout=timeout)

    def end_faults(self) -> None:
        cluster = self.cluster
        self.clean_up.close()
        self.sound_hosts = list(cluster.hosts)
        cluster.cuts.clear()
        cluster.detours.clear()
        cluster.weather = dict.fromkeys(cluster.weather, 0.0)
        cluster.apply_network()
        for node in cluster.nodes:
            cluster.resume(node)
            cluster.start(node)

    def settle(self) -> None:
        cluster = self.cluster
        self.end_faults()
        with self.until_settled, cluster.window("settle"):
            self.await_health()
            if self.parted:  # a span can be narrow enough before the agent has woken to the jump
                time.sleep(2 * self.plan.poll_ms / 1000)
            self.parted = False
        self.owe()
        with cluster.window("calm"):
            time.sleep(0.4)
        self.wait_for(self.healthy, "health")
        for server, disks in self.old_disks.items():
            disks.append(cluster.saved_state(server))

    def excuse(self, what: str, node: Node) -> None:
        """Opens a window that lasts until the cluster has been healthy for some rounds."""
        self.until_settled.enter_context(self.cluster.window(what, node=node.name))
        if what in ("wild", "astray", "warned"):
            self.until_settled.callback(time.sleep, 1 + 5 * self.plan.poll_ms / 1000)
        self.parted |= what == "parted"

    def spoil_disk(self, server: Node, reboot: bool) -> None:
        old = self.random.choice(self.old_disks[server]) or b""
        self.cluster.replace_disk(server, self.random.choice((old, old, None, old[:-9])))
        if reboot:
            self.cluster.power_off(server)

    def take_away(self, node: Node) -> None:
        if self.plan.relay_lan and self.random.random() < 0.5:
            self.cluster.cut([node])
        elif self.random.random() < 0.5:
            self.cluster.kill(node)
        else:
            self.cluster.pause(node)

    def lie(self, node: Node, least_ns: int) -> None:
        """All its clocks jump, or stand still as under a hypervisor that tells nothing."""
        if self.random.random() < 0.6:
            self.cluster.bend(node, "all", self.jump(least_ns, 100 * SECOND))
            return
        self.cluster.pause(node, readers_too=True)
        length = least_ns + self.random.randrange(SECOND)
        time.sleep(length / SECOND)
        self.cluster.bend(node, "all", -length)
        self.cluster.resume(node)

    def losable_disks(self) -> list[Node]:
        """So few that some disk that answers still has each acknowledged change."""
        servers = self.cluster.servers
        return self.random.sample(servers, (len(servers) - 1) // 2 - len(servers) // 8)

    def recover(self) -> None:
        with self.cluster.window("recover"):
            self.wait_for(lambda: self.cluster.admin("recover", "--yes")[0] == 0, "the recovery")

    def toggle_spare(self, timeout: float) -> None:
        spare = self.random.choice(self.cluster.spares)
        self.cluster.change("remove" if spare in self.members else "add", spare, timeout)
