#!/usr/bin/env python3
"""In the simulator: which jumps of all of an anchor's clocks are noticed, and what do they cost?

For each LAN delay and size it prints the share of runs with an alarm and, in brackets, the most
by which a host's span was wrong, in microseconds.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SIZES_US = (5, 10, 20, 30, 50, 70, 100, 150, 200, 300)
LANS_US = (0, 5, 20, 50)
SCENARIO = """duration_s = 4
seed = {seed}
site = [{{name = "a", servers = 3, hosts = 10, lan_delay_ms = {lan}, lan_jitter_ms = {jitter}}}]
clocks = {{drift_ppm = 100, pattern = "flip", wall_error_ms = 50}}
fault = [{{at_s = {at}, do = "jump", target = "anchor@a", clock = "all", by_ms = {by}}}]
"""


def play(lab: str, lan_us: int, size_us: int, seed: int) -> tuple[bool, float]:
    """Whether a server raised the alarm, and the worst excess of a span in microseconds."""
    by_ms = size_us / 1000 * (-1) ** seed
    text = SCENARIO.format(
        seed=seed, lan=lan_us / 1000, jitter=lan_us / 5000, at=1 + seed % 50 / 50, by=by_ms
    )
    with tempfile.TemporaryDirectory() as folder:
        scenario, report = Path(folder, "jump.toml"), Path(folder, "report.json")
        scenario.write_text(text)
        subprocess.run([lab, "sim", scenario, "--json", report], stdout=subprocess.DEVNULL)
        found = json.loads(report.read_text())
    return found["alarms"] > 0, 1000 * found["costs"].get("worst_excess_ms", 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", help="the spanclock-lab program")
    parser.add_argument("--seeds", type=int, default=100, help="for each cell")
    options = parser.parse_args()
    print("| LAN, one way |", " | ".join(f"{size} µs" for size in SIZES_US), "|")
    print("| --- " * (len(SIZES_US) + 1) + "|")
    with ThreadPoolExecutor(4) as pool:
        for lan in LANS_US:
            cells = []
            for size in SIZES_US:
                jobs = [pool.submit(play, options.lab, lan, size, n) for n in range(options.seeds)]
                alarms, excesses = zip(*(job.result() for job in jobs))
                cells.append(f"{sum(alarms) / len(alarms):.0%} ({max(excesses):.0f})")
            print(f"| {lan} µs |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
