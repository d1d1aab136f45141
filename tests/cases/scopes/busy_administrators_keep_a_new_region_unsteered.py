"""Right: each region has a steerer (C13), and once a host has reached its servers for 3 s every
read in each scope is within the limit (C7, C6).
Trigger: a region is made while three scripts each change another setting, one command after the
other, for 25 s. There is no fault, and an fsync takes 5 ms. In the control one script does so."""

import json
import struct
import sys
import threading
import time

from verdicts import require_soundness
from world import BIN, MS, World, until, verdict

SECONDS = 25
control = "control" in sys.argv
with World() as w:
    sites = {f"{site}{n}": site for site in "abc" for n in (1, 2)}
    (w.shm / "disk").write_bytes(struct.pack("<qqq", 5 * MS, 0, 0))
    disk = ["env", f"LD_PRELOAD={BIN}/spanclock-lab-disk.so", f"SPANCLOCK_LAB_DISK={w.shm}/disk"]
    w.software_clocks()
    w.init(sites)
    for name in sites:
        w.argv[name] = disk + w.argv[name]
    w.start(*sites)
    w.host("h1", "a")
    w.healthy()
    finished, codes = threading.Event(), []

    def change(site: str) -> None:
        while not finished.is_set() and not w.over:
            for option in ("--host-site", "--no-host-site"):
                codes.append(w.admin("settings", "set", option, site).returncode)

    def half_width() -> float | None:
        done = w.cli("now", "--page", w.shm / "h1.page", "--scope", "east", "--json")
        return json.loads(done.stdout)["half_width_ns"] / MS if done.returncode == 0 else None

    def steered() -> bool:
        return any(s["name"] == "east" and s.get("steered") for s in w.status().get("scopes", []))

    for n in range(1 if control else 3):
        w.thread(lambda n=n: change(f"office{n}"))
    time.sleep(1)
    making = ("settings", "set", "--region", "east,a,b")
    until(lambda: w.admin(*making).returncode == 0, 20, "no region")
    began, widest, first = time.monotonic(), 0.0, None
    while (elapsed := time.monotonic() - began) < SECONDS:
        widest = max(widest, half_width() or 0)
        first = elapsed if first is None and steered() else first
        time.sleep(0.3)
    finished.set()
    ended = time.monotonic()
    until(steered, 10)
    when = (
        f"after {first:.1f} s"
        if first is not None
        else f"only {time.monotonic() - ended:.1f} s after the last of them"
    )
    require_soundness()
    verdict(
        False,
        f"beside {codes.count(0)} changes in {SECONDS} s, the region was steered {when}; a host"
        f" reached {widest:.2f} ms in it",
        late=widest > 5,
    )
