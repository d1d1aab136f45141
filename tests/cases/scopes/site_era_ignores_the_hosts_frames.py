"""Right: an era that begins unattended is above all earlier reads of its scope, whatever the wall
clocks say, if two hosts ran until the outage and kept their data folders (C4, B1).
Trigger: the backup is 2 minutes old at a power cut, and all wall clocks come
back an hour slow. Site a gets its power back 30 s before the other. refuse_ms
is 3. In the control both sites come back together.
"""

import ctypes
import signal
import sys

from world import LIB, World, disorder, until, verdict

SITES = {f"{site}{n}": site for site in "ab" for n in (1, 2, 3)}
H, HOUR = ["h1", "h2", "h3"], 3600 * 10**9
IN_SITE = [h + "/site" for h in H]
with World() as w:

    def power_on(sites: str) -> None:
        w.start(*[s for s in SITES if SITES[s] in sites])
        for h in H:
            w.host(h, "a")
            handle = ctypes.c_void_p()
            page = str(w.shm / f"{h}.page").encode()
            until(lambda: LIB.spanclock_open_scope(page, b"site", ctypes.byref(handle)) == 0, 9)
            w.handles[h + "/site"] = handle
        if "b" not in sites:
            until(lambda: any(map(w.now, IN_SITE)), 30)
            w.start(*[s for s in SITES if SITES[s] == "b"])
        until(lambda: all(map(w.now, IN_SITE)), 150, "no era begins")

    def wrong(names: list) -> tuple:
        return disorder([read for read in w.reads if read[4] in names])

    signal.alarm(325)
    w.software_clocks()
    w.init(SITES, "--refuse-ms", 3)
    power_on("ab")
    founded = until(lambda: w.now("h1"), 20, "no time")[0]
    until(lambda: (w.now("h1") or [0])[0] > founded + 12 * 10**9, 30, "time stands still")
    folders = {s: {f: f.read_bytes() for f in w.state(s).parent.iterdir()} for s in SITES}
    until(lambda: (w.now("h1") or [0])[0] > founded + 125 * 10**9, 130, "time stands still")
    w.power_off(*SITES, *H)
    for name in IN_SITE:
        del w.handles[name]
    until(lambda: not wrong(IN_SITE)[0], 1, "reads were out of order before the restore")
    for files in folders.values():
        for file, content in files.items():
            file.write_bytes(content)
    for name in [*SITES, *H]:
        w.jump(name, wall=-HOUR)
    power_on("ab" if "control" in sys.argv else "a")
    count, worst = wrong(IN_SITE)
    verdict(count, f"{count} reads of the site's lie below earlier ones, by {worst / 1000:.1f} s")
