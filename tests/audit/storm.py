"""Many faults at once, at random."""

import threading
import time

from cluster import Node
from director import Director
from record import SECOND


class Storm:
    def __init__(self, director: Director, liar: Node | None = None) -> None:
        self.director, self.cluster, self.random = director, director.cluster, director.random
        self.fragile = director.losable_disks()
        # If both of a node's counters jumped between two checks, it would be a liar.
        self.hand = self.random.choice(("counter", "witness"))
        # With nothing left that has the time, the cluster may wait minutes for a new era.
        self.keepers = self.draw_keepers(liar) if director.plan.seconds_to_refuse > 20 else []
        self.changer = threading.Thread()

    def draw_keepers(self, liar: Node | None) -> list[Node]:
        """Just enough servers of one site to be believed."""
        site = self.random.choice(self.cluster.servers).site
        sound = [each for each in self.cluster.servers if each.site == site and each is not liar]
        return self.random.sample(sound, self.director.plan.sources_needed(site))

    def victim(self) -> Node:
        return self.random.choice(self.cluster.nodes + [self.director.steerer] * 2)

    def kill(self, node: Node) -> None:
        self.cluster.kill(node)

    def restart(self, node: Node) -> None:
        self.cluster.kill(node)
        self.cluster.start(node)

    def pause(self, node: Node) -> None:
        self.cluster.pause(node)

    def revive(self, _: Node) -> None:
        for node in self.cluster.nodes:
            if self.random.random() < 0.7:
                self.cluster.resume(node)
                self.cluster.start(node)

    def reboot(self, node: Node) -> None:
        if node not in self.keepers:
            self.cluster.power_off(node)
            self.cluster.start(node)

    def roll_back(self, _: Node) -> None:
        server = self.random.choice(self.fragile)
        self.director.spoil_disk(server, self.random.random() < 0.5 and server not in self.keepers)
        self.cluster.start(server)

    def suspend(self, node: Node) -> None:
        if node not in self.keepers:
            self.cluster.pause(node, readers_too=True)
            length = self.random.uniform(0.01, 0.4)
            time.sleep(length)
            self.cluster.bend(node, "suspend", int(length * SECOND))
            self.cluster.resume(node)

    def drift(self, node: Node) -> None:
        self.director.drift(node)

    def one_clock_jumps(self, node: Node) -> None:
        hand = self.random.choice(("wall", self.hand, self.hand))
        if node in self.keepers:
            hand = "wall"
        size = self.director.jump(1000, 10 * SECOND)
        # A host must also cover a forward step of its wall clock.
        if node.is_host and (hand != "wall" or size > 0):
            self.director.excuse("parted", node)
        self.cluster.bend(node, hand, size)

    def cut(self, node: Node) -> None:
        some = self.random.sample(self.cluster.nodes, len(self.cluster.nodes) // 2)
        side, others = self.random.choice((
            ([node], None), (self.director.in_site(node.site), None), (some, None),
            ([node], some), (some, [node])))
        self.cluster.cut(side, others, both=self.random.random() < 0.6)

    def heal(self, _: Node) -> None:
        self.cluster.cuts.clear()
        self.director.reroute()

    def weather(self, _: Node) -> None:
        self.cluster.weather = {"loss": self.random.choice((0, 0.05, 0.3)),
                                "jitter": self.random.choice((0, 2, 50, 400)),
                                "replay": self.random.choice((0, 0.2))}
        self.cluster.apply_network()

    def administer(self, node: Node) -> None:
        if self.changer.is_alive():
            return
        if node.is_host:
            sites = [site for site, count in self.director.plan.sites.items() if count]
            words = self.random.choice((
                ("steer", "transfer"), ("settings", "set", "--anchor-all-sites"),
                ("settings", "set", "--anchor-sites", self.random.choice(sites)),
                ("settings", "set", "--anchors-per-site", self.random.choice("346")),
                ("settings", "set", "--no-region", "r2", "--region",
                 ",".join(["r1", *self.random.sample(sites, self.random.randint(1, len(sites)))]))))
            self.changer = threading.Thread(target=self.cluster.admin, args=words,
                                            kwargs={"timeout": 1})
        else:
            self.changer = threading.Thread(target=self.cluster.change, args=(
                self.random.choice(("add", "remove")), self.random.choice(self.cluster.spares), 2))
        self.changer.start()

    def run(self, steps: int) -> None:
        faults = [self.kill, self.restart, self.pause, self.reboot, self.roll_back, self.suspend,
                  self.drift, self.one_clock_jumps, self.cut, self.weather, self.administer]
        # Each storm has a character of its own, which finds more than an even mix does.
        chosen = self.random.sample(faults, self.random.randint(3, len(faults)))
        for _ in range(steps):
            self.random.choice(chosen + [self.revive, self.heal])(self.victim())
            time.sleep(self.random.expovariate(6))
        if self.changer.is_alive():
            self.changer.join()
