"""Right: `status` names the host whose file holds an era back, and its remedy works in every scope
while the servers keep running (docs/runbook.md).
Trigger: during a power cut, the times in one host's data folder are corrupted to ten years ahead.
The file has the older form, with no checksum. In the control that file is sound."""

import ctypes
import signal
import sys
import time

from corrupt import put_ahead, without_checksum
from world import LIB, World, disorder, until, verdict

SITES = {f"{site}{n}": site for site in "ab" for n in (1, 2, 3)}
SOUND = ["h1", "h2"]
IN_SITE = [name + "/site" for name in SOUND]

with World() as w:

    def start_hosts(names: list[str]) -> None:
        for name in names:
            w.host(name, "a")
            handle, page = ctypes.c_void_p(), str(w.shm / f"{name}.page").encode()
            until(lambda: LIB.spanclock_open_scope(page, b"site", ctypes.byref(handle)) == 0, 9)
            w.handles[name + "/site"] = handle

    def power_off(names: list[str]) -> None:
        w.power_off(*names)
        for name in names:
            w.handles.pop(name + "/site", None)

    def recover() -> bool:
        words = "--no-host-survived", "--not-before", time.time_ns(), "--yes"
        return w.admin("recover", *words).returncode == 0

    signal.alarm(295)
    w.software_clocks()
    w.init(SITES)
    w.start(*SITES)
    start_hosts(["wild"])
    w.healthy()
    until(lambda: w.now("wild") and w.now("wild/site"), 30, "no time")
    folder = w.dir / "prod/hosts/a/data"
    [file] = until(lambda: list(folder.glob("*.reach")), 20, "the host stores nothing")
    start_hosts(SOUND)
    until(lambda: all(map(w.now, SOUND + IN_SITE)), 30, "no time")
    power_off([*SITES, *SOUND, "wild"])
    if corrupt := "control" not in sys.argv:
        file.write_bytes(put_ahead(without_checksum(file.read_bytes())))
    w.start(*SITES)
    start_hosts([*SOUND, "wild"])
    until(lambda: w.status().get("steerer"), 30, "no steerer")
    host = f"host at {w.real}.{w.number('wild')}:"
    named = not corrupt or until(lambda: host in str(w.status().get("waits")), 60)
    until(recover, 40, "no recovery")
    reads = until(lambda: all(map(w.now, SOUND + IN_SITE)), 30)
    count = sum(disorder([r for r in w.reads if r[4] in names])[0] for names in (SOUND, IN_SITE))
    verdict(
        not named or not reads or count,
        f"status {'names' if named else 'hides'} the host,"
        f" the others {'read' if reads else 'refuse'}, and {count} reads are out of order",
    )
