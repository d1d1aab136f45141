"""Right: with what `spanclock doubtful` prints, `order` proves no false order, and still proves
what sound stamps show. Stamps that no list covers prove nothing (G9).
Trigger: a host's clocks all jump twice, and then its agent restarts. Later the host reboots, and
then its agent stops. In the control they jump once."""

import json
import sys
import time

from world import MS, World, until, verdict

control = sys.argv[1:] == ["control"]
BEFORE, UNPROVED = 0, 3


def stamp(name: str, host: str) -> None:
    earliest, latest = until(lambda: world.now(host), 10, "no span")
    event = {"id": name, "host": host, "earliest_ns": earliest, "latest_ns": latest}
    with open(world.dir / "ledger", "a") as ledger:
        print(json.dumps(event), file=ledger)


def jump(name: str) -> None:
    """Stamps on the host that jumped, and then on a sound one."""
    found = world.doubts("jumpy")
    world.cut(["jumpy"], ["s1", "s2", "s3"])
    time.sleep(0.1)
    world.jump("jumpy", 500 * MS, 500 * MS)
    stamp(f"{name} wrong", "jumpy")
    stamp(f"{name} right", "sound")
    world.cuts.clear()
    until(lambda: world.doubts("jumpy") > found, 10, "the jump went unnoticed")
    time.sleep(4)


def listed(host: str, timeout: int = 20) -> str:
    page = world.shm / f"{host}.page"
    return str(world.cli("doubtful", "--host", host, "--page", page, "--timeout", timeout).stdout)


def order(first: str, second: str, lists: str) -> int:
    (world.dir / "lists").write_text(lists)
    files = world.dir / "ledger", "--doubtful", world.dir / "lists"
    return int(world.cli("order", *files, "--pair", first, second).returncode)


with World(relayed=True) as world:
    world.software_clocks()
    world.init({"s1": "east", "s2": "east", "s3": "east"})
    world.start("s1", "s2", "s3")
    world.host("sound", "east")
    time.sleep(8)  # until then, a span of 2.5 ms counts as from before the boot
    world.host("jumpy", "east")
    stamp("start", "jumpy")
    # A window reaches back to the agent's last prompt exchange, which on a jittery path may be
    # seconds ago. A new agent has had none before that stamp.
    world.kill("jumpy")
    world.start("jumpy")
    listed("jumpy")
    time.sleep(1)
    jump("first")
    stamp("between", "jumpy")
    if not control:
        time.sleep(1)
        jump("second")
    if world.cli("order", world.dir / "ledger", "--pair", "first right", "first wrong").returncode:
        sys.exit(2)
    world.kill("jumpy")
    world.start("jumpy")
    stamp("restarted", "jumpy")
    saved = listed("jumpy")

    world.power_off("jumpy")
    world.host("jumpy", "east")
    stamp("rebooted", "jumpy")
    rebooted, sound = listed("jumpy"), listed("sound")
    world.kill("jumpy")
    stopped = listed("jumpy", timeout=1)

    answers = {
        "a false order": (order("first right", "first wrong", sound + saved), UNPROVED),
        "the first stamp": (order("start", "first right", sound + saved), BEFORE),
        "between the jumps": (order("between", "restarted", sound + saved), BEFORE),
        "a silent host": (order("start", "first right", saved), UNPROVED),
        "a lost list": (order("first right", "first wrong", sound + rebooted), UNPROVED),
        "both lists": (order("between", "rebooted", saved + rebooted), BEFORE),
        "a stopped agent": (order("between", "rebooted", saved + stopped), UNPROVED),
    }
wrong = {what: code for what, (code, right) in answers.items() if code != right}
verdict(wrong, f"{saved.count('doubtful')} windows were listed; wrong exit codes: {wrong}")
