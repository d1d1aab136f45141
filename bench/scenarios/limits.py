#!/usr/bin/env python3
"""In the simulator: how the half-width grows with round trips, and with the number of sites.

Every pair of sites is equally far apart, and the steerer is killed once. Half of a usual local
round trip is fixed delay, and the other half is jitter.
"""

import argparse
import itertools
import json
import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

SITE_TRIPS_MS = (1, 5, 10, 16, 18, 20, 70)
LOCAL_TRIPS_MS = (0.1, 0.6, 1, 2, 4)
SITES = (3, 8, 32)
SEEDS = (41, 42, 43)
COMMON = """duration_s = 12
clocks = {drift_ppm = 100, pattern = "flip", wall_error_ms = 50}
fault = [{at_s = 6, do = "kill", target = "steerer", for_s = 3}]
"""


class Network(NamedTuple):
    sites: int
    trip_ms: float
    local_trip_ms: float

    def scenario(self) -> str:
        names = [f"site{n}" for n in range(self.sites)]
        quarter = self.local_trip_ms / 4
        return COMMON + "".join(
            [f'[[site]]\nname = "{name}"\nservers = 4\nhosts = {600 // self.sites}\n'
             f"lan_delay_ms = {quarter}\nlan_jitter_ms = {quarter}\n" for name in names]
            + [f'[[link]]\nbetween = ["{a}", "{b}"]\ndelay_ms = {self.trip_ms / 2}\n'
               "jitter_ms = 0.1\n" for a, b in itertools.combinations(names, 2)])


def headline(lab: str, network: Network, seed: int) -> float:
    with tempfile.TemporaryDirectory() as folder:
        file, report = Path(folder, "limits.toml"), Path(folder, "report.json")
        file.write_text(network.scenario())
        subprocess.run([lab, "sim", file, "--seed", str(seed), "--json", report, "--quiet"],
                       stdout=subprocess.DEVNULL, check=True)
        return float(json.loads(report.read_text())["half_width_ms"]["headline"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", help="the spanclock-lab program")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="runs at a time")
    options = parser.parse_args()

    with ThreadPoolExecutor(options.jobs) as pool:
        def print_row(title: str, networks: list[Network]) -> None:
            cells = [[pool.submit(headline, options.lab, network, seed) for seed in SEEDS]
                     for network in networks]
            worst = [f"{max(run.result() for run in cell):.2f}" for cell in cells]
            print(f"| {title} | {' | '.join(worst)} |", flush=True)

        print(f"| local round trip | {' | '.join(f'{trip} ms' for trip in SITE_TRIPS_MS)} |")
        print("| --- " * (len(SITE_TRIPS_MS) + 1) + "|")
        for local in LOCAL_TRIPS_MS:
            print_row(f"{local} ms", [Network(3, trip, local) for trip in SITE_TRIPS_MS])
        print(f"\n| sites, 5 ms apart | {' | '.join(map(str, SITES))} |")
        print("| --- " * (len(SITES) + 1) + "|")
        print_row("0.1 ms", [Network(sites, 5, 0.1) for sites in SITES])


if __name__ == "__main__":
    main()
