"""cuts.py SEED SECONDS FOLDER: a site is cut off, alone or with its region,
harmed in the cut, and healed. It records all that programs are told, and judges that.
CUT_S=900 makes each cut last that long, with faults all through it. POWER_CUTS=1 ends each
with a power cut, as CUT_S does.
FORGE=width|refusal|era|rivals|utc|window|rate changes the record first, and FORGE_NS=30000000 the
reads, to show that each check can fail. CHRONYD=PROGRAM adds references for UTC."""

import collections
import os
import random
import re
import signal
import sys
import threading
import time
from time import sleep
from typing import Any, Callable, Iterator

from net import MS, raw, until
import numpy as np
from rig import Rig, S

SEED, SECONDS, FOLDER = int(sys.argv[1]), float(sys.argv[2]), sys.argv[3]
FORGE = os.environ.get("FORGE")
CUT_S = float(os.environ.get("CUT_S", 0))
LEASE_S, RESUMES_IN_S = 10, 15
SCOPES = ["cluster", "site", "r1"]
R = random.Random(SEED)
SHAPE = [[3, 2, 2], [3, 2, 5], [4, 2, 3], [3, 3, 3]][SEED % 4]
POWER_CUTS = "POWER_CUTS" in os.environ
if POWER_CUTS:  # so that the cluster outlives its region
    SHAPE[2] = SHAPE[0] + SHAPE[1] + 1
# With the second, cluster time is refused within a cut.
REFUSE_MS = R.choice([250, 12])
os.environ["STREAMS"] = "1"

bound: list[tuple[int, int, str]] = []  # from, until, scope
region_splits: list[tuple[int, int]] = []
reboots: list[tuple[int, str]] = []
power_cuts: list[int] = []
unheard: list[str] = []
story: list[tuple[int, str]] = []
broken: list[tuple[int, str]] = []
utc_reads: list[list[int]] = []
counts: collections.Counter[str] = collections.Counter()


def scope_events() -> list[dict[str, Any]]:
    kinds = "scope_probed", "scope_claimed", "scope_committed"
    order = {"scope_committed": 0, "scope_probed": 1, "scope_claimed": 2}
    events = [event for kind in kinds for event in w.events(kind)]
    return sorted(events, key=lambda event: (event["raw_ns"], order[event["kind"]]))


def steerer() -> str:
    own = [e for e in w.events("scope_committed") if "site_id" in e and e["server"] in servers]
    return str(own[-1]["server"])


def expect_narrow() -> None:
    """In the scopes that lie inside the cut, from 3 s after the last fault began or ended."""
    began = raw()
    sleep(4)
    bound.extend((began + 3 * S, raw(), scope) for scope in kept)


def crash_steerer() -> None:
    w.kill(server := steerer())
    expect_narrow()
    w.start(server)


def pause_steerer() -> None:
    for _ in range(R.choice([1, 5])):
        w.sig(signal.SIGSTOP, server := steerer())
        sleep(R.uniform(0.2, 0.8))
        w.sig(signal.SIGCONT, server)


def lose_a_disk() -> None:
    w.off(server := R.choice([steerer(), *servers]))
    w.disk(server, R.choice([None, backups[server]]))
    w.start(server)


def reboot_a_host() -> None:
    w.off(host := R.choice(hosts))
    reboots.append((raw(), host))
    w.start(host)


def replay() -> None:
    w.link(inside, inside, 3, 100)
    sleep(1)
    pause_steerer()
    w.link(inside, inside, 3, 0)


def strand_steerer() -> None:
    side = [steerer(), *R.sample(hosts, 1)]
    rest = [node for node in inside if node not in side]
    w.cut(side, rest, both=R.random() < 0.6)
    sleep(R.uniform(0.3, 1.5))
    w.link(side, rest, 2, 0)


def reboot_servers() -> None:
    R.choice([w.off, w.kill])(*servers)
    w.start(*servers)


def lie() -> None:
    by = R.choice([-1, 1]) * R.choice([1, 30, 2000]) * MS
    w.jump(servers[0], by, by, by)


def host_jumps() -> None:
    """Its wrong span must touch the window that it then reports in that scope."""
    host, by = R.choice(hosts), R.choice([60, 3000]) * MS
    before = w.window(host, "site")[0]
    w.mute(host, 1)
    sleep(0.1)
    w.sig(signal.SIGSTOP, host)
    w.jump(host, by, by, by)
    spans = {scope: w.now(host, scope) for scope in SCOPES}
    w.sig(signal.SIGCONT, host)
    sleep(3)
    for scope, span in spans.items():
        count, first, last = w.window(host, scope) if FORGE != "window" else (before, 0, 0)
        counts["windows"] += bool(span)
        if span and (count == before or span[1] < first or span[0] > last):
            broken.append((raw(), f"no window of {host} in {scope} touches its wrong span"))
    w.mute(host, 0)


def flap() -> None:
    """The cut heals for moments, which may be too short for a base pin."""
    for _ in range(R.randint(2, 6)):
        w.heal()
        sleep(R.choice([0.03, 0.1, 0.5]))
        w.cut(inside)
        sleep(R.choice([0.1, 0.6, 2]))


def lose_power() -> None:
    """The disks may come back old or empty, and the wall clocks fast. A host may run on, unheard.
    The scopes have no time until the cut heals."""
    unheard[:] = R.sample(hosts, R.choice([0, 1, 1]))
    w.cut(unheard)
    dead = [node for node in inside if node in w.procs and node not in unheard]
    w.off(*dead)
    power_cuts.append(raw())
    counts[disks := R.choice(["kept_disks", "old_disks", "empty_disks"])] += 1
    for server in servers * (disks != "kept_disks"):
        w.disk(server, backups[server] if disks == "old_disks" else None)
    sleep(R.choice([0, 2]))
    by = R.choice([0, 2, 60]) * S
    for node in dead:
        w.jump(node, wall=by * (node not in references))
    w.start(*dead)
    sleep(3)


HARMS: list[Callable[[], None]] = [crash_steerer, pause_steerer, reboot_a_host, replay, lie]
HARMS += [strand_steerer, reboot_servers, host_jumps, flap]


def read_utc() -> None:
    while not over.wait(0.05):
        utc_reads.extend(filter(None, map(w.utc, w.hosts)))


def limit_ms(scope: str, at: int) -> float:
    """A region may widen by the drift bound while a cut splits it. That must fall at 50 ppm."""
    excess, since = 0.0, 0
    for began, ended in [*(split for split in region_splits if split[1] < at), (at, at)]:
        excess = max(excess - 50e-6 * (began - since), 0) + 350e-6 * (ended - began)
        since = ended
    return 5 + excess / MS * (scope == "r1")


def judge_reads() -> None:
    rows = np.fromfile(w.D / "rows", np.int64).reshape(-1, 8)
    stalls = rows[rows[:, 0] < 0]
    late = [int(line.split()[0]) for line in (w.D / "wire.late").read_text().splitlines()]
    for began, ended, scope in bound:
        # The test's own recorder or wire was starved.
        if any(began - 3 * S < at < ended for at in [*stalls[:, 2], *stalls[:, 3], *late]):
            counts["stretches_skipped_for_stalls"] += 1
            continue
        during = (rows[:, 2] > began) & (rows[:, 3] < ended) & (rows[:, 1] == SCOPES.index(scope))
        for reader in [*map(w.hosts.index, hosts), 200]:
            reads = rows[during & (rows[:, 0] == reader)]
            counts["bound_reads"] += len(reads)
            reads[:, 5] += 11 * MS * (FORGE == "width")
            reads[:, 6] |= FORGE == "refusal"
            half = (reads[:, 5] - reads[:, 4]) / 2 / MS
            # A remote read has one exchange, which a busy machine may delay.
            if not len(reads) or reads[:, 6].any():
                broken.append((began, f"{w.who(reader)} refuses in {scope}: {set(reads[:, 6])}"))
            elif (width := half.min() if reader == 200 else half.max()) >= limit_ms(scope, began):
                broken.append((began, f"{w.who(reader)} is {width:.2f} ms wide in {scope}"))
    good = rows[(rows[:, 0] >= 0) & (rows[:, 6] == 0)]
    for scope, identity in np.unique(good[:, [1, 7]], axis=0):
        reads = good[(good[:, 1] == scope) & (good[:, 7] == identity)]
        reads = reads[np.argsort(reads[:, 3])]
        reads[len(reads) // 2 :, 4:6] -= S * (FORGE == "era")
        earlier = np.searchsorted(reads[:, 3], reads[:, 2])
        highest = np.maximum.accumulate(reads[:, 4])[earlier - 1]
        for read in reads[(earlier > 0) & (highest > reads[:, 5])][:1]:
            broken.append((read[2], f"{w.who(read[0])} is out of order in {SCOPES[scope]}"))


def judge_rates() -> None:
    """A narrower scope's time may step once a power cut's leases have lapsed. Between
    those steps, one time within the rate limits must pass through all of its spans."""
    rows = np.fromfile(w.D / "rows", np.int64).reshape(-1, 8)
    good = rows[(rows[:, 0] >= 0) & (rows[:, 6] == 0) & (rows[:, 1] > 0)]
    most = 2.5e-6 * w.ppm * 1.001
    for scope, identity in np.unique(good[:, [1, 7]], axis=0):
        reads = good[(good[:, 1] == scope) & (good[:, 7] == identity)]
        reads = reads[np.argsort(reads[:, 3])]
        reads[len(reads) // 2 :, 4:6] += S * (FORGE == "rate")
        steps = np.searchsorted(reads[:, 3], [at + LEASE_S * S for at in power_cuts])
        for part in filter(len, np.split(reads, steps)):
            began, ended, low, high = (part[:, 2:6] - part[0, [2, 2, 4, 4]]).T
            earlier = np.searchsorted(ended, began) - 1
            ceiling = np.minimum.accumulate(high - (1 + most) * began)[earlier]
            floor = np.maximum.accumulate(low - (1 - most) * ended)[earlier]
            wrong = (low - (1 + most) * ended > ceiling) | (high - (1 - most) * began < floor)
            for read in part[(earlier >= 0) & wrong][:1]:
                broken.append((read[2], f"{w.who(read[0])} breaks the rate in {SCOPES[scope]}"))


def harms() -> Iterator[Callable[[], None]]:
    yield from R.sample(HARMS, R.randint(1, 4))
    while raw() < cut_at + CUT_S * S:
        yield R.choice([*HARMS, look_at_status])
    # The site can't get over either of these in a cut.
    last = lose_power if CUT_S or POWER_CUTS else R.choice([None, lose_a_disk, lose_power])
    # If most servers lost power, the cluster itself might have no time to resume from.
    most_inside = 2 * len(set(inside) & set(w.core)) >= len(w.core)
    if last and not (last is lose_power and most_inside):
        yield last


def look_at_status() -> None:
    sleep(10)
    if not re.search("still steered.*site a", said := w.cli("status", t=10).stdout):
        broken.append((raw(), f"status doesn't list the site as steered: {said[:900]}"))


def judge_steerers() -> None:
    """Of two steerers' committed frames, one was claimed before the other's probes left."""
    steps: dict[tuple[object, ...], dict[str, int]] = collections.defaultdict(dict)
    frames = collections.defaultdict(list)
    for event in scope_events():
        scope = event.get("site_id"), event.get("region_id")
        own = steps[scope, event["server"]]
        if event["kind"] == "scope_probed":
            own["next"] = event["raw_ns"]
        elif event["kind"] == "scope_claimed":
            own.update(probed=own["next"], claimed=event["raw_ns"] + S * 99 * (FORGE == "rivals"))
        elif "probed" in own:
            frames[scope].append((own["probed"], own["claimed"], event["server"]))
    for made in map(sorted, frames.values()):
        for (_, claimed, first), (probed, _, second) in zip(made, made[1:]):
            counts["takeovers"] += first != second
            if first != second and probed < claimed:
                broken.append((probed, f"{first} and {second} both steered"))


with Rig(
    SHAPE,
    hosts=[4, 3, 1],
    flags=["--region", "r1,a,b"],
    rtt_ms=1,
    refuse_ms=REFUSE_MS,
    seed=SEED,
    keep=FOLDER,
    burst=30,
) as w:
    servers = [node for node in w.core if node[0] == "a"]
    hosts = [node for node in w.hosts if node[1] == "a"]
    references = ["a2", "c1", "c2"] * ("CHRONYD" in os.environ)
    over = threading.Event()
    for reference in references:
        w.add_reference(reference)
    fast_inside = R.choice([-99.9, 99.9])  # so that a scope's time parts from the cluster's
    for node in w.servers + w.hosts:
        w.rate(node, fast_inside if w.site[node] == "a" else -fast_inside)
    w.up()
    if references:
        w.admin("settings", "set", "--utc-references", ",".join(references), t=15)
        until(lambda: all(row and not row[2] for row in map(w.utc, hosts)), 30, "no UTC")
        threading.Thread(target=read_utc, daemon=True).start()
    start, end = raw(), time.monotonic() + SECONDS
    while time.monotonic() < end:
        backups = {server: w.state(server).read_bytes() for server in servers}
        kept = R.choice([["site"], ["site", "r1"]])
        inside = [*w.insite("a"), *w.insite("b") * ("r1" in kept), "admin"]
        story.append((raw(), f"cut off {kept[-1]}"))
        w.cut(inside)
        cut_at = raw()
        sleep(R.choice([0, 0.3, 2]))
        for harm in harms():
            story.append((raw(), harm.__name__))
            counts["harms"] += 1
            harm()
            if harm is not lose_power:
                expect_narrow()
        story.append((raw(), "heal"))
        counts["cuts"] += 1
        w.heal()
        w.cut(unheard)
        region_splits += [(cut_at, raw())] * ("r1" not in kept)
        if harm is lose_power:
            sleep(RESUMES_IN_S - 3)
            unheard.clear()
            w.heal()
        expect_narrow()
        if not until(lambda: all(w.now(host, scope) for host in hosts for scope in SCOPES), 3):
            broken.append((raw(), f"a scope is not back: {w.cli('status').stdout[-900:]}"))
            break
    over.set()
    online = w.finish()
    judge_reads()
    judge_rates()
    judge_steerers()
    for kind in "order commit_wait overwide ids watermark".split():
        broken += [(event["t"], str(event)) for event in w.bad(kind)[:2]]
    for event in [*w.bad("too_slow"), *w.bad("too_fast")]:
        if event["scope"] == "cluster" or event["t"] < min(power_cuts, default=raw()):
            broken.append((event["t"], str(event)))
    for event in w.bad("growth"):
        if event["scope"] != "cluster" and event["other"] > 3.5e-6 * w.ppm * LEASE_S / 2 * S:
            counts["lapses"] += 1  # so the host fell back on its base span
            continue
        if not any(host == event["who"] and abs(event["t"] - at) < S for at, host in reboots):
            broken.append((event["t"], str(event)))
    for host, began, error, miss in utc_reads:
        counts["utc_refused" if error else "utc"] += 1
        if miss or FORGE == "utc":
            broken.append((began, f"{w.hosts[host]} misses UTC by {miss} ns"))

for kind in "cluster site region remote waits queued watermarks".split():
    counts[kind] = online[kind]
print(SEED, SHAPE, f"refuse_ms {REFUSE_MS}", dict(counts), f"broken: {len(broken)}")
for at, text in sorted(story + broken[:12]) * bool(broken):
    print(f"  {(at - start) / S:7.2f} {text}")
sys.exit(bool(broken))
