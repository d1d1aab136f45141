"""Right: what clients see of examples/shards is strictly serializable, although local commits are
stamped in their own region's scope. With its conversion or its waits taken out, it is not.
Trigger: lopsided routes set the regions' times apart. The steerer is killed, an agent restarts,
and the regions' clocks are cut off from each other for a while. The control has no faults.
Last, connections between the shards break at random, and every transfer must be whole or undone."""

import statistics
import sys
import time

from serializable import anomaly
from shards import REGIONS, Ledger
from world import World, until, verdict

DELAY_MS = {"east": 26.0, "west": 4.0}
SERVERS = {f"{region[0]}{n}": region for region in REGIONS for n in (1, 2, 3)}
NODES = {region: [region, *(x for x in SERVERS if SERVERS[x] == region)] for region in REGIONS}


def go_on(ledger: Ledger, snapshots: int) -> None:
    def count() -> int:
        return sum(one.kind == "snapshot" for one in ledger.record)

    enough = count() + snapshots
    until(lambda: count() >= enough, 30, f"too few snapshots: {ledger.errors[-1:]}")


def faults(w: World, ledger: Ledger) -> None:
    go_on(ledger, 150)
    if "control" in sys.argv:
        return
    steerer = w.status()["steerer"]
    w.kill(steerer, "west")
    go_on(ledger, 50)
    w.start(steerer, "west")
    go_on(ledger, 50)
    w.cut(*NODES.values())
    go_on(ledger, 50)
    w.cuts.clear()
    go_on(ledger, 50)


def is_caught(w: World, part: str) -> bool:
    for tries in range(1, 13):
        ledger = Ledger(w, f"build/tests/shards/shard_without_{part}", DELAY_MS, accounts=6)
        ledger.run(lambda: time.sleep(2))
        if found := anomaly(ledger.record):
            print(f"without the {part}, at try {tries}: {found[:60]}")
            return True
    return False


def money_made(w: World) -> int:
    ledger = Ledger(w, "build/examples/shard", DELAY_MS, accounts=6)
    ledger.clients = 8 * [ledger.global_commit]
    ledger.breaks = 0.2
    ledger.run(lambda: until(lambda: len(ledger.errors) >= 40, 30, "too few links broke"))
    return ledger.total


with World(relayed=True) as w:
    for near, far in (REGIONS, REGIONS[::-1]):
        w.delays |= {
            (w.number(a), w.number(b)): DELAY_MS[near] for a in NODES[near] for b in NODES[far]
        }
    w.init(SERVERS)
    w.start(*SERVERS)
    for region in REGIONS:
        w.host(region, region)
    until(lambda: all(map(w.now, REGIONS)), 30, "the hosts have no time")

    sound = Ledger(w, "build/examples/shard", DELAY_MS, accounts=16)
    sound.run(lambda: faults(w, sound))
    for kind in ("local", "global", "snapshot", "locked"):
        took = [(one.ended - one.began) / 1e6 for one in sound.record if one.kind == kind]
        print(f"{kind}: {len(took)}, median {statistics.median(took or [0]):.1f} ms")
    if found := anomaly(sound.record):
        verdict(True, found)
    if "control" not in sys.argv and (made := money_made(w)):
        verdict(True, f"after links broke, the balances add up to {made}")
    missed = [x for x in ("conversion", "wait") if not is_caught(w, x)]
    verdict(missed, f"{len(sound.errors)} errors; the record shows nothing wrong without {missed}")
