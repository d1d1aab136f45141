"""Right: a new era begins above all earlier reads (C4, B1), also on a backup that was taken after
the last `--no-host-survived` (docs/guarantees.md, "Assumptions"; the runbook).
Trigger: stamps lead the date by two skipped waits, and the backup knows it. It has missed no era,
only 28 s of frames. Only one server has a backup, and the other two start with empty disks.
refuse_ms is 3, to shorten the waits. The control gives that one file to all three."""
import sys
import time

from world import World, disorder, until, verdict

control = "control" in sys.argv
S, H = ["s1", "s2", "s3"], ["h1", "h2"]
with World() as w:

    def lead(what):
        until(lambda: all(w.now(h) for h in H), 30, "the hosts don't read")
        time.sleep(1)
        span = until(lambda: w.now("h1"), 5, "h1 doesn't read")
        print(f"{what}: stamps lead the date by {span[0] / 1e9 - time.time():.1f} s", flush=True)

    def power_on():
        w.start(*S)
        for h in H:
            w.host(h, "east")

    def word():
        return w.admin("recover", "--no-host-survived", "--yes").returncode == 0

    w.software_clocks()
    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 3)
    power_on()
    lead("founded")
    for _ in range(2):
        w.power_off(*S, *H)
        power_on()
        until(lambda: w.status().get("steerer"), 20, "no steerer")
        until(word, 20, "recover fails")
        lead("--no-host-survived")
    time.sleep(2)
    backup = w.state("s1").read_bytes()
    time.sleep(28)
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
