"""`member wait-to-stop NAME` exits 0 only once that server can stop without being the second one
down (O42). For a name that was never a member it can't know that, so it must wait or refuse, as
`member remove` does (O8).
Trigger: s3 is down, and s1's patch script gives its name as S1 or s1.example.com. The control gives
s1."""

import subprocess
import sys
import time

from world import World, verdict

with World() as world:
    servers = {f"s{n}": "east" for n in (1, 2, 3)}
    world.init(servers)
    world.start(*servers)
    world.healthy()
    world.kill("s3")
    time.sleep(2)
    passed = []
    for name in ["s1"] if "control" in sys.argv else ["S1", "s1.example.com"]:
        words = ["member", "wait-to-stop", name, "--config", world.dir / "prod/admin.toml"]
        try:
            done = subprocess.run(
                [world.bin / "spanclock", *words], capture_output=True, text=True, timeout=9
            )
            passed += [done.stdout.strip()] * (done.returncode == 0)
        except subprocess.TimeoutExpired:
            pass
    verdict(passed, f"with one of three servers down, exit 0 for: {passed}")
