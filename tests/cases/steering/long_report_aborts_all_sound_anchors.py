"""Right: sound servers outlive the crashes and reboots of a minority (B10, C6), at any documented
size (C16, C19).
Trigger: 32 sites of three, with floors. 18 sites lose two servers each, and the servers that are
left alone there reboot about 65 times in all, six at a time, so a majority runs throughout. In the
control those only restart their processes. It needs about four cores to itself."""

import itertools
import signal
import sys
import time

from world import World, until, verdict

SITES = {f"s{n}": f"site{n // 3}" for n in range(96)}
ALONE = [f"s{n}" for n in range(42, 96, 3)]
LOST = [f"s{n}" for n in range(42, 96) if n % 3]
FLOORS = [
    word
    for a, b in itertools.combinations(range(32), 2)
    for word in ("--floor", f"site{a},site{b},0.0001")  # 100 ns, which no packet beats
]
REGION = "sound," + ",".join(f"site{n}" for n in range(14))  # fewer losses are then enough
with World() as w:
    signal.alarm(280)
    w.init(SITES, *FLOORS, "--region", REGION, "--takeover-ms", 1000)  # they share a few cores
    w.unfounded.clear()
    w.start(*SITES)
    until(lambda: w.admin("found").returncode == 0, 90, "not founded")
    w.healthy()
    w.kill(*LOST)
    time.sleep(3)

    def dead() -> list[str]:
        return [name for name, process in w.procs.items() if process.poll() is not None]

    def have_time(names: list[str]) -> bool:
        members = w.status().get("members", [])
        return {m["name"] for m in members if m.get("half_width_ns")} >= set(names)

    for turn in range(18):
        some = ALONE[turn % 3 :: 3]
        (w.kill if "control" in sys.argv else w.power_off)(*some)
        w.start(*some)
        until(lambda: dead() or have_time(some), 6)
        if until(dead, 1.5):
            break
    time.sleep(3)
    ends = {(w.dir / f"{n}.log").read_text().splitlines()[-1].split("/src/")[-1] for n in dead()}
    verdict(
        dead(),
        f"after {6 * (turn + 1)} starts, {len(dead())} of {len(w.procs)} running servers had ended"
        f" {ends or ''}",
    )
