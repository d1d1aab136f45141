"""Three servers and two hosts in `world`, whose stamps may lead the date. A refuse_ms of 3
shortens the waits for an era."""

import time

from power_cuts import S, disks_of, start_hosts
from world import World, disorder, until, verdict

H = ["h1", "h2"]


def power_on(w: World) -> None:
    w.start(*S)
    start_hosts(w, H)


def show_lead(w: World, what: str, patience: float = 85) -> None:
    until(lambda: all(map(w.now, H)), patience, "the hosts don't read")
    time.sleep(1)
    span = until(lambda: w.now("h1"), 5, "h1 doesn't read")
    print(f"{what}: stamps lead the date by {span[0] / 1e9 - time.time():.1f} s", flush=True)


def backup_with_a_lead(w: World) -> dict[str, bytes]:
    """Founds the cluster on wall clocks that are 200 s fast, and then sets them right."""
    w.software_clocks()
    for name in S:
        w.jump(name, wall=200 * 10**9)
    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 3)
    power_on(w)
    show_lead(w, "founded")
    for name in S:
        w.jump(name, wall=-200 * 10**9)
    time.sleep(2)
    return disks_of(w)


def judge_order(w: World) -> None:
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"{count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
