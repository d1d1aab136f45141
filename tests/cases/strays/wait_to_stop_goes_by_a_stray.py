"""Right: "only `status` and `recover` take [strays] for an answer" (docs/commands.md), and
`member wait-to-stop` never lets a server be the second one down.
Trigger: s4 is down, and the other two stall for 5 s while `wait-to-stop s5` waits for it. A removed
server, still a seed, has been switched on again with its old disk. In the control it stays off."""

import signal
import sys
import time

from world import World, until, verdict

OLD, NEW = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
with World() as w:
    w.init(dict.fromkeys(OLD, "east"))
    w.start(*OLD)
    w.healthy()
    w.power_off("s1")
    for old, new in zip(OLD, NEW):
        if w.admin("member", "remove", old).returncode:
            sys.exit(2)
        w.power_off(old)
        w.join(new, "east")
        w.healthy()
    if sys.argv[1:] != ["control"]:
        w.start("s1")
    w.power_off("s4")
    time.sleep(2)
    log = w.dir / "hook.log"
    words = ["member", "wait-to-stop", "s5", "--config", w.dir / "prod/admin.toml"]
    w.argv["hook"] = [w.bin / "spanclock", *words]
    w.start("hook")
    until(lambda: "Waiting for s4" in log.read_text(), 10, "it doesn't wait for s4")
    w.signal(signal.SIGSTOP, "s5", "s6")
    time.sleep(5)
    waits = [wait["why"] for wait in w.status().get("waits", [])]
    w.signal(signal.SIGCONT, "s5", "s6")
    time.sleep(3)
    code = w.procs["hook"].poll()
    verdict(
        code is not None,
        f"with s4 still down, its exit code is {code}: {log.read_text().splitlines()}; "
        f"in the stall `status` said {waits}",
    )
