"""Right: every read on a host in sync succeeds (C7), and readers move when a deleted page is made
anew (docs/internals/page.md).
Trigger: the page is deleted five times, while four threads read through one handle. In the control
it stays."""

import subprocess
import sys
import time
from pathlib import Path

from world import World, until, verdict

with World() as w:
    lib, page = Path("build/lib").resolve(), w.shm / "h1.page"
    source = Path(__file__).with_suffix(".c")
    flags = ["-pthread", "-Iinclude", f"-L{lib}", "-lspanclock", f"-Wl,-rpath,{lib}"]
    subprocess.run(["cc", source, *flags, "-o", w.dir / "reader"], check=True)
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.start("s1", "s2", "s3")
    w.healthy()
    w.host("h1", "east")
    until(lambda: w.now("h1"), 10, "no reads")
    reader = subprocess.Popen([w.dir / "reader", page, "32"], stdout=subprocess.PIPE, text=True)
    for _ in range(0 if "control" in sys.argv else 5):
        time.sleep(2.5)
        page.unlink()
        until(page.exists, 10, "the page is not made anew")
    failed, error = map(int, reader.communicate()[0].split())
    verdict(failed, f"{failed} reads failed, the last with error {error}")
