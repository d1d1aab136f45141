"""A ledger of two hosts, "sound" and "jumpy", and their lists of doubtful windows."""

import json
import signal
import time

from world import World, until

BEFORE, UNPROVED = 0, 3
BOOT, SUSPENDED = 8, 9  # words of a software clock
SERVERS = ["s1", "s2", "s3"]


class Ledger:
    def __init__(self, world: World) -> None:
        self.world, self.path, self.jumps = world, world.dir / "ledger", 0
        world.software_clocks()
        world.init(dict.fromkeys(SERVERS, "east"))
        world.start(*SERVERS)
        for host in "sound", "jumpy":
            world.host(host, "east")
            until(lambda: world.now(host), 10, "no span")
        time.sleep(1)

    def stamp(self, name: str, host: str) -> None:
        earliest, latest = until(lambda: self.world.now(host), 10, "no span")
        event = {"id": name, "host": host, "earliest_ns": earliest, "latest_ns": latest}
        with open(self.path, "a") as file:
            print(json.dumps(event), file=file)

    def stamp_wrongly(self, name: str, jump: int) -> None:
        """Stamps two events whose spans show the wrong order, and leaves "jumpy" cut off. A jump
        back is a freeze of that length."""
        self.jumps = self.world.doubts("jumpy")
        self.world.cut(["jumpy"], SERVERS)
        time.sleep(0.1)
        if jump > 0:
            self.world.jump("jumpy", jump, jump)
            self.stamp(f"{name} wrong", "jumpy")
            self.stamp(f"{name} right", "sound")
            return
        self.world.signal(signal.SIGSTOP, "jumpy")
        time.sleep(-jump / 1e9)
        self.world.jump("jumpy", jump, jump)
        self.world.signal(signal.SIGCONT, "jumpy")
        self.stamp(f"{name} right", "sound")
        self.stamp(f"{name} wrong", "jumpy")

    def mark_suspend(self) -> None:
        """Adds a second to the time that "jumpy" has spent in suspend."""
        self.add_to_marker(SUSPENDED, 10**9)

    def reboot(self) -> None:
        self.world.power_off("jumpy")
        self.add_to_marker(BOOT, 1)
        self.world.cuts.clear()
        self.world.host("jumpy", "east")

    def add_to_marker(self, marker: int, amount: int) -> None:
        words, at = self.world.clock_file, 8 + 32 * self.world.number("jumpy")
        old, new = (at + 8 + 12 * ((words[at] + n) & 1) for n in (0, 1))
        words[new : new + 12] = words[old : old + 12]
        words[new + marker] += amount
        words[at] += 1

    def await_window(self) -> None:
        self.world.cuts.clear()
        until(lambda: self.world.doubts("jumpy") > self.jumps, 10, "the jump went unnoticed")

    def listed(self, host: str, timeout: int = 20) -> str:
        where = "--host", host, "--page", self.world.shm / f"{host}.page"
        return str(self.world.cli("doubtful", *where, "--timeout", timeout).stdout)

    def order(self, first: str, second: str, lists: str) -> int:
        (self.world.dir / "lists").write_text(lists)
        files = self.path, "--doubtful", self.world.dir / "lists"
        return int(self.world.cli("order", *files, "--pair", first, second).returncode)
