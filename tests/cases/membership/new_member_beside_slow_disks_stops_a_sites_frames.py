"""Right: disks may stall for 45 s at no cost in width (C35), and the half-width stays under 5 ms in
each scope while each save ends within 10 s (C6).
Trigger: the disks of one site of three stall for 30 s, and `member add` gives that site a fourth
server meanwhile. The control has the same disks, and changes a setting instead."""

import json
import signal
import struct
import subprocess
import sys
import time

from verdicts import require_soundness
from world import BIN, MS, World, until, verdict

control = "control" in sys.argv
sites = {f"{site}{n}": site for site in "abc" for n in (1, 2, 3)}
with World() as w:
    signal.alarm(300)

    def with_switch(name: str) -> None:
        (w.shm / f"{name}.disk").write_bytes(bytes(24))
        preload = f"LD_PRELOAD={BIN}/spanclock-lab-disk.so"
        w.argv[name] = ["env", preload, f"SPANCLOCK_LAB_DISK={w.shm}/{name}.disk", *w.argv[name]]

    def set_fsync(seconds: int) -> None:
        """A save makes two calls of fsync."""
        for name in [*sites, "b4"]:
            if name[0] == "b":
                with open(w.shm / f"{name}.disk", "r+b") as file:
                    file.write(struct.pack("<qq", seconds * 10**9, 0))

    def half_width(scope: str) -> float:
        done = w.cli("now", "--page", w.shm / "h1.page", "--scope", scope, "--json")
        return json.loads(done.stdout)["half_width_ns"] / MS if done.returncode == 0 else 250

    w.software_clocks()
    w.init(sites)
    for name in sites:
        with_switch(name)
    w.start(*sites)
    w.host("h1", "b")
    w.healthy()
    adding = ("member", "add", "b4", "--site", "b", "--address", w.address("b4"))
    until(lambda: w.admin(*adding, "--files-only").returncode == 0, 5, "no files")
    w.adapt("b4")
    with_switch("b4")
    w.start("b4")
    time.sleep(3)

    set_fsync(30)
    began = time.monotonic()
    words = ("settings", "set", "--poll-ms", "150") if control else adding
    command = subprocess.Popen(
        [w.bin / "spanclock", *words, "--config", w.dir / "prod/admin.toml", "--timeout", "200"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    w.procs["command"] = command
    widest, over = {"cluster": 0.0, "site": 0.0}, []
    while (elapsed := time.monotonic() - began) < 50:
        if elapsed > 1:
            set_fsync(0)  # for the calls that begin from now on
        widths = {scope: half_width(scope) for scope in widest}
        widest = {scope: max(widest[scope], widths[scope]) for scope in widest}
        over += [elapsed] * (widths["site"] > 5)
        time.sleep(0.5)
    require_soundness()
    verdict(
        command.poll() not in (None, 0),
        f"the command exits {command.poll()}; the host reached {widest['site']:.2f} ms in its"
        f" site's scope, and was over 5 ms for {over[-1] - over[0] if over else 0:.0f} s; in the"
        f" cluster's scope it reached {widest['cluster']:.2f} ms",
        late=over,
    )
