"""Right: of restored `state` files "the newest counts, in whichever order they start"
(docs/runbook.md), and a new era begins above all earlier reads and keeps the lead (B1, C4, C59).
Trigger: all wall clocks were 100 s fast, and are set right, so stamps lead the date. Later every
machine loses power, and the disks go back to snapshots: s3's from after that correction, and the
others' from before it. No clock has gone back since the newest. Nobody runs a command; `refuse_ms`
is 3 only to shorten the wait. In the control the steerer changes between the snapshots."""

import signal
import sys
import time

from world import World, disorder, until, verdict

S, H, SECOND = ["s1", "s2", "s3"], ["h1", "h2", "h3"], 10**9


def start_all(w):
    w.start(*S)
    for name in H:
        w.host(name, "east")


with World() as w:
    signal.alarm(200)
    w.software_clocks()
    for name in S + H:
        w.jump(name, wall=(100 - 600) * SECOND)  # the story begins ten minutes ago
    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 3)
    start_all(w)
    until(lambda: all(map(w.now, H)), 20, "no time")
    until(lambda: w.admin("steer", "transfer", "s3").returncode == 0, 10, "no transfer")
    time.sleep(12)  # the disks are written every 10 s
    snapshots = {name: w.state(name).read_bytes() for name in S}
    if "control" in sys.argv:
        until(lambda: w.admin("steer", "transfer").returncode == 0, 10, "no transfer")
    for name in S + H:
        w.jump(name, wall=-100 * SECOND)
        time.sleep(1)
    snapshots["s3"] = w.state("s3").read_bytes()

    w.signal(signal.SIGSTOP, *S, *H)  # ten minutes pass, here by advancing every clock alike
    handles, w.handles = w.handles, {}
    time.sleep(0.1)
    for name in S + H:
        w.jump(name, counters=600 * SECOND, wall=600 * SECOND)
    w.signal(signal.SIGCONT, *S, *H)
    w.handles = handles
    until(lambda: all(map(w.now, H)) and not disorder(w.reads)[0], 20, "no sound reads")
    time.sleep(1)

    w.power_off(*S, *H)
    for name in S:
        w.state(name).write_bytes(snapshots[name])
    start_all(w)
    reads = until(lambda: all(map(w.now, H)), 60)
    time.sleep(1)
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"the hosts {'read' if reads else 'refuse'}; {count} of {len(w.reads)} reads lie below"
        f" earlier ones, by up to {worst / 1000:.1f} s",
    )
