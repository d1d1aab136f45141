#!/usr/bin/env python3
"""In the simulator: how the half-width grows with the round trip and with the number of sites.

Every pair of sites is equally far apart, and the steerer is killed once.
"""

import argparse
import itertools
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

# Sites, and the round trip between any two in ms.
CASES = [(3, trip) for trip in (1, 10, 18, 19, 20, 70, 300)] + [(n, 4) for n in (3, 8, 32)]
SEEDS = (41, 42, 43)
COMMON = """duration_s = 12
clocks = {drift_ppm = 100, pattern = "flip", wall_error_ms = 50}
fault = [{at_s = 6, do = "kill", target = "steerer", for_s = 3}]
"""


def scenario(sites: int, trip_ms: float) -> str:
    names = [f"site{n}" for n in range(sites)]
    return COMMON + "".join(
        [f'[[site]]\nname = "{name}"\nservers = 4\nhosts = 20\nlan_delay_ms = 0.02\n'
         for name in names]
        + [f'[[link]]\nbetween = ["{a}", "{b}"]\ndelay_ms = {trip_ms / 2}\njitter_ms = 0.02\n'
           for a, b in itertools.combinations(names, 2)])


def play(lab: str, text: str, seed: int) -> Any:
    with tempfile.TemporaryDirectory() as folder:
        file, report = Path(folder, "limits.toml"), Path(folder, "report.json")
        file.write_text(text)
        subprocess.run([lab, "sim", file, "--seed", str(seed), "--json", report],
                       stdout=subprocess.DEVNULL)
        return json.loads(report.read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", help="the spanclock-lab program")
    lab = parser.parse_args().lab
    print("| sites | round trip, ms | headline, ms | control packets a second | result |")
    print("| --- " * 5 + "|")
    with ThreadPoolExecutor() as pool:
        for sites, trip in CASES:
            jobs = [pool.submit(play, lab, scenario(sites, trip), seed) for seed in SEEDS]
            reports = [job.result() for job in jobs]
            widths = sorted(report["half_width_ms"]["headline"] for report in reports)
            packets = max(report["costs"]["control_packets_per_s"] for report in reports)
            failures = "; ".join(text for report in reports for text in report["failures"])
            print(f"| {sites} | {trip} | {widths[0]:.2f} to {widths[-1]:.2f} | {packets:,.0f} "
                  f"| {failures or 'passed'} |", flush=True)


if __name__ == "__main__":
    main()
