"""Right: a restart that `member wait-to-stop` allows refuses no read (O33).
Trigger: two servers give time, and the third, alone in its site, only votes. The server reboots as
soon as it may. In the control all three are in one site."""

import subprocess
import sys
import time

from world import World, until, verdict

SITES = {"s1": "east", "s2": "east", "s3": "east" if sys.argv[1:] == ["control"] else "west"}
with World() as w:
    w.init(SITES)
    w.start(*SITES)
    w.healthy()
    if SITES["s3"] == "west" and w.admin("settings", "set", "--no-unmasked-site=west").returncode:
        sys.exit(2)
    for host in ("h1", "h2"):
        w.host(host, "east")
    until(lambda: w.now("h1") and w.now("h2"), 20, "the hosts have no time")
    w.healthy()
    words = ["member", "wait-to-stop", "s1", "--config", w.dir / "prod/admin.toml"]
    try:
        subprocess.run([w.bin / "spanclock", *words], timeout=20, check=True)
    except subprocess.TimeoutExpired:
        verdict(SITES["s3"] == "east", "s1 is not let go")
    w.power_off("s1")
    time.sleep(2)
    w.host("h3", "east")
    served = until(lambda: w.now("h3"), 10)
    verdict(not served, f"s1 was let go, and a new host gets {'the' if served else 'no'} time")
