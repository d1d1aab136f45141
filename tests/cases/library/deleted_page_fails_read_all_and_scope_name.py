"""Right: a running agent makes a deleted page anew, and no read of a synced host fails (L35, C7).
Trigger: the page is deleted while threads call read_all and scope_name. In the control it stays."""

import subprocess
import sys
import time
from pathlib import Path

from world import World, until, verdict

with World() as world:
    program, page = world.dir / "reader", world.shm / "h1.page"
    flags = "-O2 -Iinclude -Lbuild/lib -Wl,-rpath,build/lib -lspanclock -pthread".split()
    subprocess.run(["cc", Path(__file__).with_suffix(".c"), *flags, "-o", program], check=True)
    world.init({"s1": "east"})
    world.start("s1")
    world.host("h1", "east")
    until(lambda: world.now("h1"), 20, "no span")
    reader = subprocess.Popen([program, page], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    for _ in range(8):
        time.sleep(2)
        if sys.argv[1:] != ["control"]:
            page.unlink()
        until(page.exists, 15, "no new page")
    time.sleep(0.5)
    reads, names = map(int, reader.communicate()[0].split())
verdict(reads + names > 0, f"read_all failed {reads} times, and scope_name {names}")
