"""Right: a new era begins above all earlier reads (C4, B1), also on a backup that knows of a
lead (docs/guarantees.md, "Assumptions").
Trigger: stamps lead the date by 200 s, as the wall clocks were set back, and the backup knows it.
It has missed no era, only 83 s of frames. Only one server has a backup, and the other two start
with empty disks. refuse_ms is 3, to shorten the waits. The control gives that one file to all
three."""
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
    backup = w.state("s1").read_bytes()
    time.sleep(83)  # past the saved horizon, and all that could be read after it
    w.power_off(*S, *H)
    for s in S:
        if s == "s1" or control:
            w.state(s).write_bytes(backup)
        else:
            w.state(s).unlink()
    power_on()
    lead("backup restored, waited")
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"{count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
