"""Right: a new era begins above all earlier reads (C4, B1).
Trigger: all machines lose power, and the servers are restored from yesterday's backup. Their wall
clocks come back 10 s slow. The operator runs `recover --no-host-survived`. The day passes by
advancing all clocks alike. In the control the wall clocks are right."""
import signal
import sys
import time

from world import World, disorder, until, verdict

S, H, DAY = ["s1", "s2", "s3"], ["h1", "h2", "h3"], 86_400 * 10**9
with World() as w:

    def power_on():
        w.start(*S)
        for h in H:
            w.host(h, "east")
        until(lambda: w.status().get("steerer"), 20, "no steerer")

    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    power_on()
    w.healthy()
    backup = {s: w.state(s).read_bytes() for s in S}
    w.signal(signal.SIGSTOP, *S, *H)
    for name in S + H:
        w.jump(name, counters=DAY, wall=DAY)
    w.signal(signal.SIGCONT, *S, *H)
    until(lambda: all(map(w.now, H)), 20, "the hosts don't read a day later")
    time.sleep(1)
    w.power_off(*S, *H)
    for s in S:
        w.state(s).write_bytes(backup[s])
        w.jump(s, wall=0 if "control" in sys.argv else -(10**10))
    power_on()
    code = w.admin("recover", "--yes", "--no-host-survived").returncode
    reads = until(lambda: all(map(w.now, H)), 60)
    time.sleep(1)
    count, worst = disorder(w.reads)
    verdict(
        count or not reads,
        f"recover exits {code}, and the hosts {'read' if reads else 'refuse'};"
        f" {count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
