"""Right: a new era begins above all earlier reads (C4, B1), even if the servers' wall clocks have
gone back, as long as half of the hosts' clocks show it.
Trigger: after a restore, the wall clocks of the servers and of 16 hosts of 40 are an hour slow.
Those 16 happen to be among the 31 addresses that the servers sample. No host has kept its data
folder. In the control 15 are slow."""

import shutil
import sys

import restored
from world import World

HOSTS, MASK = dict.fromkeys([f"h{n}" for n in range(40)], "east"), 2**64 - 1
slow: list[str] = []


def digest(ip: str) -> int:  # as in other_clocks.cc
    z = 0
    for byte in [0] * 10 + [255, 255, *map(int, ip.split("."))]:
        z = z + byte + 0x9E3779B97F4A7C15 & MASK
        z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 & MASK
        z = (z ^ z >> 27) * 0x94D049BB133111EB & MASK
        z ^= z >> 31
    return z & 2**32 - 1


class Unlucky(World):
    def init(self, *words: object) -> None:
        super().init(*words)
        drawn = sorted(HOSTS, key=lambda h: digest(f"{self.real}.{self.number(h)}"))
        slow.extend(drawn[: 15 if "control" in sys.argv else 16])

    def power_off(self, *names: str) -> None:
        super().power_off(*names)
        shutil.rmtree(self.dir / "prod/hosts/east/data")


restored.World = Unlucky
restored.play(dict.fromkeys(["s1", "s2", "s3"], "east"), HOSTS, slow_hosts=slow)
