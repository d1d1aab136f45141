"""Right: `recover` is refused if a host gets new frames from elsewhere (O11).
Trigger: s1 is cut off from a working majority, while a host reaches all three. The thread of s1
that reads hosts' requests gets no processor for 8 s, as on an overloaded machine, and `recover` is
run against s1 meanwhile. In the control that thread runs."""

import ctypes
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from world import World, until, verdict

DETACH, SEIZE, INTERRUPT, ALL_THREADS = 17, 0x4206, 0x4207, 0x40000000


def ptrace(request: int, thread: int) -> bool:
    return ctypes.CDLL(None).ptrace(request, thread, None, None) == 0


with World(relayed=True) as w, ThreadPoolExecutor() as operator:
    w.init(dict.fromkeys(("s1", "s2", "s3"), "a"))
    w.start("s1", "s2", "s3")
    w.host("h1", "a")
    w.healthy()
    until(lambda: w.now("h1"), 20, "no time")
    tasks = Path(f"/proc/{w.procs['s1'].pid}/task").iterdir()
    [replier] = [int(task.name) for task in tasks if "reply" in (task / "comm").read_text()]
    if stalls := "control" not in sys.argv:
        until(lambda: ptrace(SEIZE, replier) and ptrace(INTERRUPT, replier), 1, "no ptrace")
        os.waitpid(replier, ALL_THREADS)
    w.cut(["s1", "outside"], ["s2", "s3"])
    time.sleep(1)
    recover = operator.submit(w.admin, "recover", "--yes", "--timeout", 25)
    if stalls:
        time.sleep(7)
        ptrace(DETACH, replier)
    done = recover.result()
    verdict(done.returncode == 0, f"recover exits {done.returncode}: {done.stderr[-200:].strip()}")
