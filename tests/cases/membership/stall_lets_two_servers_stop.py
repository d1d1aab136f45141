"""Right: `member wait-to-stop` lets no server stop as the second one down (O33).
Trigger: one server has had its turn, and takes a second to stop. In that second another stalls,
while its own hook looks. The control has no stall."""

import signal
import subprocess
import sys
import time

from world import World, verdict

NAMES = ["s1", "s2", "s3"]
with World() as w:
    w.init(dict.fromkeys(NAMES, "east"))
    w.start(*NAMES)
    w.healthy()
    first, second = (name for name in NAMES if name != w.status()["steerer"])
    if w.admin("member", "wait-to-stop", first).returncode:
        sys.exit(2)
    if sys.argv[1:] != ["control"]:
        w.signal(signal.SIGSTOP, second)
    words = ["member", "wait-to-stop", second, "--config", w.dir / "prod/admin.toml"]
    hook = subprocess.Popen([w.bin / "spanclock", *words])
    time.sleep(1)
    w.signal(signal.SIGCONT, second)
    w.kill(first)
    time.sleep(6)
    code = hook.poll()
    hook.kill()
    hook.wait()
    verdict(code is not None, f"{first} has stopped, and the hook of {second} exits {code}")
