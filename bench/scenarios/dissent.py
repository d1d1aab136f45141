#!/usr/bin/env python3
"""In the simulator: what do hosts read after their servers have taken the time from a vote?

Some hosts of one site jump alike while its servers lose the time. In half of the runs they are most
of that site's hosts, and otherwise one or two. One sound host has no agent, and so shows the true
time throughout. Each program plays the same drawn runs.
"""

import argparse
import json
import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

KINDS = ("reboot", "late-host", "two-reboots", "one-site-reboots", "step")
SCENARIO = """duration_s = 14
seed = {seed}
site = [
  {{name = "a", servers = {servers}, hosts = {near}}},
  {{name = "b", servers = {far_servers}, hosts = {far}}},
]
link = [{{between = ["a", "b"], delay_ms = {delay}}}]
clocks = {{drift_ppm = {drift}, pattern = "uniform"}}
load = {{stamps_per_s = 200, scopes = true}}
fault = [
  {{at_s = 1, do = "kill", target = "nodes:h1"}},
  {faults}
]
"""


def draw(kind: str, most: bool, seed: int) -> str:
    """A scenario in which h1 has no agent, h2 is sound, and the next hosts jump."""
    rng = random.Random(f"{kind} {most} {seed}")
    near = rng.randint(5, 12)
    jumped = rng.randint(max(3, near // 2 + 1), near - 2) if most else rng.randint(1, 2)
    delay = rng.choice((8, 20, 30))
    by = rng.uniform(2, 2 * delay) / rng.choice((1, 2, 4))
    down = rng.uniform(0.5, 3)
    hosts = ",".join(f"h{n}" for n in range(3, 3 + jumped))
    reboot = 'at_s = {:.3f}, do = "kill", target = "{}", reboot = true, for_s = {:.3f}'
    jump = 'at_s = {}, do = "jump", target = "{}", clock = "{}", by_ms = {:.3f}'
    of_site = kind in ("one-site-reboots", "step")
    servers = "servers:100%@a" if of_site else "all-servers"
    if kind == "step":
        faults = [jump.format(2, servers, "wall", 60), jump.format(2, f"nodes:{hosts}", "all", by)]
    else:
        faults = [
            reboot.format(2, servers, down),
            jump.format(2.3, f"nodes:{hosts}", "all", rng.choice((-by, by))),
        ]
    if kind == "late-host":
        away = down + rng.uniform(2, 5)
        faults.append(f'at_s = 2, do = "isolate", target = "nodes:h2", for_s = {away:.3f}')
    if kind == "two-reboots":
        faults.append(reboot.format(2 + down + rng.uniform(2, 5), servers, rng.uniform(0.1, 1)))
    return SCENARIO.format(
        seed=seed,
        servers=rng.choice((3, 3, 5)),
        near=near,
        far_servers=rng.choice((2, 3)) if of_site else rng.choice((0, 3)),
        far=near + rng.randint(0, 4),
        delay=delay,
        drift=rng.choice((0, 20, 100)),
        faults="\n  ".join(f"{{{fault}}}," for fault in faults),
    )


def play(lab: str, text: str) -> Any:
    with tempfile.TemporaryDirectory() as folder:
        scenario, report = Path(folder, "dissent.toml"), Path(folder, "report.json")
        scenario.write_text(text)
        command = [lab, "sim", str(scenario), "--threads", "1", "--quiet", "--json", str(report)]
        subprocess.run(command, stdout=subprocess.DEVNULL)
        return json.loads(report.read_text())


def counts(report: Any) -> tuple[int, ...]:
    """Pairs out of order, excused reads of jumped hosts, and whether site a ends past 5 ms."""
    disorder, excused = report["order_violations"], report["exposure"]["wrong_reads"]
    last = report["scopes"]["site"]["sites"]["a"]["series"]["max_of_all"][-1]
    return disorder > 0, disorder, excused > 0, excused, last is None or last >= 5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("labs", nargs="+", help="spanclock-lab programs")
    parser.add_argument("--first", type=int, default=1, help="the first seed")
    parser.add_argument("--seeds", type=int, default=50, help="for each row")
    options = parser.parse_args()
    seeds = range(options.first, options.first + options.seeds)
    print("| runs | program | out of order: runs | reads | excused: runs | reads | past 5 ms |")
    print("| --- " * 7 + "|")
    with ThreadPoolExecutor(8) as pool:
        for most in (True, False):
            for kind in KINDS:
                for lab in options.labs:
                    jobs = [pool.submit(play, lab, draw(kind, most, seed)) for seed in seeds]
                    sums = map(sum, zip(*(counts(job.result()) for job in jobs)))
                    name = f"{kind}, {'most' if most else 'few'} jump"
                    print(f"| {name} | {Path(lab).name} |", " | ".join(map(str, sums)), "|")


if __name__ == "__main__":
    main()
