"""Right: the runbook says, "if you replace most of a site, let the old servers run until `status
--check` passes". An operator who does so needs no `recover` (O15, C81, C7).
Trigger: a script replaces the three servers of a cluster. It adds three, removes the old ones with
three commands at once, as from `xargs -P` or Ansible, and stops them as soon as the check passes.
There is no fault, and an fsync takes 5 ms. The control waits 2 s before it checks."""

import json
import signal
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from verdicts import require_soundness
from world import BIN, MS, World, until, verdict

OLD, NEW, PATIENCE = ["s1", "s2", "s3"], ["n1", "n2", "n3"], 30
control = "control" in sys.argv
with World() as w:
    signal.alarm(200)
    (w.shm / "disk").write_bytes(struct.pack("<qqq", 5 * MS, 0, 0))
    disk = ["env", f"LD_PRELOAD={BIN}/spanclock-lab-disk.so", f"SPANCLOCK_LAB_DISK={w.shm}/disk"]
    w.software_clocks()
    w.init(dict.fromkeys(OLD, "a"))
    for name in OLD:
        w.argv[name] = disk + w.argv[name]
    w.start(*OLD)
    for name in ("h1", "h2", "h3"):
        w.host(name, "a")
    w.healthy()
    for name in NEW:
        adding = ("member", "add", name, "--site", "a", "--address", w.address(name))
        until(lambda: w.admin(*adding, "--files-only").returncode == 0, 5, "no files")
        w.adapt(name)
        w.argv[name] = disk + w.argv[name]
        w.start(name)
        until(lambda: w.admin(*adding).returncode == 0, 20, "no new member")
    until(lambda: w.admin("steer", "transfer", "n1").returncode == 0, 10, "n1 doesn't steer")
    w.healthy()
    time.sleep(3)

    with ThreadPoolExecutor(3) as pool:
        removals = list(pool.map(lambda name: w.admin("member", "remove", name), OLD))
    until(lambda: not any(done.returncode for done in removals), 0.1, "a removal failed")
    time.sleep(2 if control else 0)
    w.healthy()
    w.kill(*OLD)

    time.sleep(PATIENCE)
    done = w.cli("now", "--page", w.shm / "h1.page", "--scope", "site", "--json")
    width = json.loads(done.stdout)["half_width_ns"] / MS if done.returncode == 0 else 250
    waits = until(lambda: "waits" in (said := w.status()) and said, 10, "no status")["waits"]
    print(*(f"{wait['why']}; {wait['remedy']}" for wait in waits), sep="\n")
    require_soundness()
    verdict(
        any("hand over" in wait["why"] for wait in waits),
        f"{PATIENCE} s after the check passed and the old servers were stopped, the site's scope"
        f" {'waits for an operator' if waits else 'is steered'}, and a host has {width:.2f} ms",
        late=width > 5,
    )
