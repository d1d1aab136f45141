"""Right: a new era begins above all earlier reads (C4, B1), also on a backup that knows of a
lead (docs/guarantees.md, "Assumptions").
Trigger: stamps lead the date by 200 s, as the wall clocks were set back, and the backup knows it.
One later era is waited for. A host is cut off early in that era, and is back, too wide to read,
when the backup is restored. refuse_ms is 3, to shorten the waits. In the control that host reboots
with the others."""
import signal
import sys
import time

from world import World, disorder, until, verdict

control = "control" in sys.argv
S, H = ["s1", "s2", "s3"], ["h1", "h2"]
with World() as w:

    def lead(what):
        until(lambda: all(w.now(h) for h in H), 85, "the hosts don't read")
        time.sleep(1)
        span = until(lambda: w.now("h1"), 5, "h1 doesn't read")
        print(f"{what}: stamps lead the date by {span[0] / 1e9 - time.time():.1f} s", flush=True)

    def power_on():
        w.start(*S)
        for h in H:
            w.host(h, "east")

    signal.alarm(220)
    w.software_clocks()
    for s in S:
        w.jump(s, wall=200 * 10**9)
    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 3)
    power_on()
    lead("founded")
    for s in S:
        w.jump(s, wall=-200 * 10**9)
    time.sleep(2)
    backup = {s: w.state(s).read_bytes() for s in S}
    w.power_off(*S, *H)
    power_on()
    w.host("away", "east")
    lead("waited")
    until(lambda: w.now("away"), 5, "the third host doesn't read")
    # Its clocks run on, and are sound.
    w.signal(signal.SIGSTOP, "away")
    time.sleep(28)
    if w.now("away"):
        print("could not set the scene: the third host can still read")
        sys.exit(2)
    w.power_off(*S, *H)
    for s in S:
        w.state(s).write_bytes(backup[s])
    if control:
        w.power_off("away")
        w.host("away", "east")
    else:
        w.signal(signal.SIGCONT, "away")
    power_on()
    lead("backup restored, waited")
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"{count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
