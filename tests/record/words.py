"""words.py FIRST COUNT: outages in a row in the simulator, each with true words to `recover
--down-for`. Oscillators run at their limits, and wall steps make lost frames steer at the whole
slew. Hosts that hold those frames may be out of reach. A failing scenario is kept in $TMPDIR.
FALSE_S=60 adds so much to each word, which shows that the check can fail."""
import json
import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

SHAPES = "3 33 333 22 222 5 43 32 4 2 31 111 54".split()
FALSE_S = float(os.environ.get("FALSE_S", 0))


def scenario(seed: int) -> str:
    R = random.Random(seed)
    shape = [int(c) for c in SHAPES[seed % len(SHAPES)]]
    sites = "abc"[: len(shape)]
    servers = [f"s{n}" for n in range(1, sum(shape) + 1)]
    faults: list[dict[str, object]] = []

    def add(at: float, do: str, **keys: object) -> None:
        faults.append({"at_s": round(at, 3), "do": do, **keys})

    def vouch(at: float, stopped: float) -> None:
        true = (at - stopped - 0.01) * R.choice([1, 1, 1, 0.2, 0.4])
        add(at, "recover", down_for_s=round(max(true, 1) + FALSE_S, 3))

    if R.random() < 0.7:  # as far as can be from the hosts that will hand the time back
        add(0, "drift", target="all-servers", ppm=-99.9)
        add(0, "drift", target="nodes:h1,h2,h3", ppm=99.9)
    now = 2.0
    for _ in range(R.randint(1, 3)):
        step, began = R.choice([1, 3000, 3000]), now
        add(now, "jump", target="all-servers", clock="wall", by_ms=-step)
        now += R.choice([1, 10, 60, 60])
        if R.random() < 0.3 and shape[0] >= 3:
            lie = R.choice([-200, -5, 2, 30, 5000])
            add(now + R.uniform(-1, 30), "jump", target="liar@a", clock="all", by_ms=lie)
        away = R.choice([1.5, 1.5, 8, 30, 120])
        words = sorted(R.uniform(0.1, R.choice([5, 25])) for _ in range(R.randint(0, 3)))
        end = now + away + (words[-1] + 12 if words else R.choice([1, 5, 20]))
        if R.random() < 0.7:  # three hosts miss the last frames, and the others can't show them
            add(began, "isolate", target="nodes:h1,h2,h3", for_s=now - began + 0.5)
            rest = ",".join(f"h{n}" for n in range(4, 5 * len(sites) + 1))
            add(now - 0.1, "isolate", target=f"nodes:{rest}", for_s=end - now - 1)
        reboot, disk = R.random() < 0.6, R.choice(["kept", "old", "old", "mixed"])
        spared = R.sample(servers, R.choice([0, 0, (len(servers) - 1) // 2]))
        late = [] if reboot else servers[len(servers) // 2 + 1 :] * (R.random() < 0.4)
        for name in sorted(set(servers) - set(spared)):
            lasts = away + R.uniform(0, 0.1) + (name in late) * R.uniform(0, end - now - away)
            state = R.choice(["kept", "old", "empty"]) if disk == "mixed" else disk
            state = "kept" if not reboot or (name == "s1" and state == "empty") else state
            add(now, "kill", target=f"nodes:{name}", reboot=reboot, disk=state, for_s=lasts)
            if reboot:  # so resumed frames steer the other way
                add(now + 1, "jump", target=f"nodes:{name}", clock="wall", by_ms=2 * step)
        for after in words:
            if R.random() < 0.3:
                add(now + away + after + R.uniform(-0.3, 0.3), "transfer", target="servers:1")
            vouch(now + away + after, now)
        now = end + 0.2

    def inline(tables: list[dict[str, object]]) -> str:
        rows = (", ".join(f"{k} = {json.dumps(v)}" for k, v in t.items()) for t in tables)
        return "[\n" + "".join(f"  {{{row}}},\n" for row in rows) + "]"

    places = [
        {"name": x, "servers": n, "hosts": 5, "lan_delay_ms": 0.02} for x, n in zip(sites, shape)
    ]
    links = [
        {"between": [x, y], "delay_ms": [R.choice([0.1, 3]), R.choice([0.1, 3])]}
        for x in sites
        for y in sites
        if x < y
    ]
    pattern = R.choice(["extremes", "extremes", "flip"])
    faults.sort(key=lambda fault: (fault["at_s"], str(fault)))
    return f"""seed = {seed}
duration_s = {now + 30:.0f}
site = {inline(places)}
link = {inline(links)}
region = {inline([{"name": "r", "sites": list(sites[:2])}])}
clocks = {{drift_ppm = 99.9, pattern = "{pattern}", wall_error_ms = {R.choice([1, 500])}}}
load = {{stamps_per_s = 100, scopes = true}}
fault = {inline(faults)}
"""


first, count = map(int, sys.argv[1:])
reads, failed = 0, 0
for seed in range(first, first + count):
    file = Path(tempfile.gettempdir(), f"words-{seed}.toml")
    file.write_text(scenario(seed))
    out = file.with_suffix(".json")
    sim = ["build/bin/spanclock-lab", "sim", "--quiet", "--json", out, file]
    done = subprocess.run(sim, capture_output=True, text=True)
    report = json.loads(out.read_text()) if out.exists() else {"failures": done.stderr}
    out.unlink(missing_ok=True)
    reads += report.get("reads_checked", 0)
    if done.returncode == 0:
        file.unlink()
    else:
        failed += 1
        print(file, report["failures"], flush=True)
sys.exit(f"{failed} of {count} failed, {reads} reads" if failed else print(count, "held,", reads))
