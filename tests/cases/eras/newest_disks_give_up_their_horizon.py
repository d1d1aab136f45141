"""Right: a new era begins above all earlier reads (C4, B1). On the last disks written, that needs
no wall clock (docs/safety.md, and the runbook's table of what must be true). A wait is right too.
Trigger: every machine loses power, and the servers' wall clocks come back 10 minutes slow. The
servers first start on yesterday's copies of their disks, and wait for an era. The operator reboots
each on its last disk, one at a time. Only then is `recover --no-host-survived` run. In the control
they start on the last disks at once."""

import signal
import sys
import time

from world import World, disorder, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
DAY = 86_400 * 10**9
with World() as w:

    def all_in() -> bool:
        states = [member["state"] for member in w.status().get("members", [])]
        return sorted(states) == ["following", "following", "steering"]

    def start_on(disks: dict[str, bytes]) -> None:
        for name in S:
            w.state(name).write_bytes(disks[name])
        w.start(*S)
        until(lambda: w.status().get("steerer"), 20, "no steerer")
        time.sleep(1)

    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    for name in H:
        w.host(name, "east")
    w.healthy()
    old = {name: w.state(name).read_bytes() for name in S}

    # A day passes, here by advancing every clock alike.
    w.signal(signal.SIGSTOP, *S, *H)
    handles, w.handles = w.handles, {}
    time.sleep(0.1)
    for name in [*S, *H]:
        w.jump(name, counters=DAY, wall=DAY)
    w.signal(signal.SIGCONT, *S, *H)
    w.handles = handles
    until(lambda: all(map(w.now, H)), 20, "the hosts don't read a day later")
    time.sleep(2)

    w.power_off(*S, *H)
    last = {name: w.state(name).read_bytes() for name in S}
    for name in S:
        w.jump(name, wall=-600 * 10**9)
    for name in H:
        w.host(name, "east")
    start_on(last if "control" in sys.argv else old)
    for name in S:
        w.power_off(name)
        w.state(name).write_bytes(last[name])
        w.start(name)
        time.sleep(1)
        until(all_in, 20, f"{name} doesn't come back")
    if any(map(w.now, H)):
        print("could not set the scene: the old disks gave time")
        sys.exit(2)

    done = w.admin("recover", "--yes", "--no-host-survived")
    reads = until(lambda: all(map(w.now, H)), 8)
    time.sleep(1)
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"recover exits {done.returncode}, and the hosts {'read' if reads else 'refuse'};"
        f" {count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
