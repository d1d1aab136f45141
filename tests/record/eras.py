"""eras.py SEED SECONDS: reboots of any machines, so that eras end, with cut-off survivors, and with
takeovers, changes and a lying counter during the wait. A run has either restored disks or wrong
wall clocks. The drift bound is high, so that the wait is about a minute and not 18.

Every read is judged for order (B1, C4). Once faults end, reads must work again within the longest
wait (C37, C42). FORGE_NS=1000000000 shows that the check can fail. OLD is as in load.py."""
import os
import random
import signal
import sys
import time
from time import sleep

from net import raw, until, verdict
from rig import Rig

seed, end = int(sys.argv[1]), time.monotonic() + float(sys.argv[2])
R = random.Random(seed)
SHAPES = "3 33 2 22 222 5 32 21 30 1 111 4 321".split()
shape = [int(c) for c in SHAPES[seed % len(SHAPES)]]
# The saved horizon adds 55 s. Below feature level 3 the lead of a missed era adds 103 s.
LONGEST_WAIT = 120 + 55 + (103 if os.environ.get("OLD") else 0)
PACES = "", "", "--frame-ms=500 --takeover-ms=1500", "--poll-ms=2000", "--takeover-ms=60"
KINDS = "order commit_wait overwide too_slow too_fast ids".split()

with Rig(
    shape,
    hosts=[R.choice([1, 2, 3, 4]) for _ in shape],
    ppm=2000,
    refuse_ms=60,
    seed=seed,
    burst=60,
    flags=["--slew-ppm=3000", "--region", "r1,a", *R.choice(PACES).split()],
) as w:
    if old := os.environ.get("OLD"):
        w.release = {n: old + "/" for n in w.core + w.hosts if R.random() < 0.5}
    w.up()
    wrong_walls, liar = R.random() < 0.5, "a1" if shape[0] >= 3 else None
    for disk in w.disks.values():
        disk[0] = R.choice([0, 0, 300]) * 10**6
    story: list[str] = []
    backups: list[dict[str, bytes]] = []
    eras, stuck, began = set(), [], raw()

    def tell(*words: object) -> None:
        story.append(f"{(raw() - began) / 1e9:.1f} " + " ".join(map(str, words)))

    def some(ns: list[str]) -> list[str]:
        return R.sample(ns, R.randint(0, len(ns)))

    def readable() -> bool:
        return all(w.now(h) for h in w.hosts) and bool(w.whole())

    while time.monotonic() < end and not stuck:
        eras.add(w.status().get("era"))
        backups.append({n: w.state(n).read_bytes() for n in w.core})
        sleep(R.choice([0.2, 1, 4]))
        servers = R.choice([w.core, w.core, R.sample(w.core, len(w.core) - 1)])
        hosts = R.choice([w.hosts, w.hosts[R.choice([1, 2]) :], some(w.hosts)])
        survivors = [n for n in w.core + w.hosts if n not in servers + hosts]
        hidden, how = some(survivors), R.choice(["cut", "kill", "pause"])
        tell("reboot", servers, hosts, how, hidden)
        w.off(*servers, *hosts)
        if how == "cut":
            w.cut(hidden)
        elif how == "kill":
            w.kill(*hidden)
        else:
            w.sig(signal.SIGSTOP, *hidden)
        if wrong_walls:
            for n in some(servers):
                tell("wall", n, by := R.choice([-7200, -30, -1, 1, 30, 7200]))
                w.jump(n, wall=by * 10**9)
        elif R.random() < 0.4:
            age, restored = R.randrange(len(backups)), R.choice([servers, some(servers)])
            tell("restore", restored, "backup", age, "of", len(backups))
            for n in restored:
                w.disk(n, backups[age][n])
        sleep(R.choice([0, 0, 2, 8]))
        w.start(*servers, *hosts)
        for _ in range(R.choice([0, 1, 3])):
            sleep(R.uniform(0, 6))
            n, stop = R.choice(w.core), R.choice([w.kill, w.off])
            if n not in hidden:
                tell(stop.__name__, n)
                stop(n)
                sleep(R.choice([0, 0.5]))
                w.start(n)
        if liar and wrong_walls and R.random() < 0.3:
            for _ in range(20):
                w.jump(liar, *3 * [10**9])
                sleep(0.1)
            tell("the counter of", liar, "has gained 20 s")
        if R.random() < 0.4:
            words = R.choice(["steer transfer", f"settings set --place p,{R.randrange(90)},0"])
            tell(words, "exits", w.admin(*words.split(), t=2))
            backups.clear()  # the cluster rightly waits if a host knows of a change that they lack
        if not survivors and R.random() < 0.5 and w.status().get("waits"):
            trust = ["--trust-wall-clocks"] * (not wrong_walls and R.random() < 0.7)
            rc = w.admin("recover", "--yes", "--no-host-survived", *trust, t=10)
            tell("recover", trust, "exits", rc)
            if old:  # its era may add to a lead
                backups.clear()
        until(lambda: hosts and w.now(hosts[0]), R.uniform(0, 20))
        tell("heal")
        w.heal()
        w.sig(signal.SIGCONT, *hidden)
        w.start(*hidden)
        if not until(readable, LONGEST_WAIT):
            stuck = [w.cli("status").stdout, *(w.why(h) for h in w.hosts if not w.now(h))]
        tell("back", w.widths(), "era", w.last["era"])
    counts = w.finish()
    broken = [k for k in KINDS if counts[k]] + ["stuck"] * bool(stuck)
    broken += ["crash"] * ('"CRASH"' in (w.D / "log.jsonl").read_text())
    if broken:
        first = [{**e, "t": (e["t"] - began) / 1e9} for k in KINDS for e in w.bad(k)[:2]]
        print(*story, *stuck, *first, sep="\n")
    verdict(
        broken, f"{seed} {shape}: {broken or 'held'}, {len(eras)} eras, {counts['reads']} reads"
    )
