"""Right: a new era begins above all earlier reads (C4, B1), also on a restored backup, given right
wall clocks (guarantees.md; runbook, "Every server has rebooted").
Trigger: after the backup, two power cuts are waited out; then the backup is restored.
Nobody gives a word. refuse_ms is 3, to shorten the waits. The control restores a later
backup. `defaults` (19 minutes) shows it with default settings."""
import signal
import sys
import time

from world import World, disorder, until, verdict

control, defaults = "control" in sys.argv, "defaults" in sys.argv
S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
AT_ONCE = "--no-host-survived", "--trust-wall-clocks", "--yes"
with World() as w:
    signal.alarm(1500 if defaults else 275)

    def hosts():
        for h in H:
            w.host(h, "east")

    def lead(what):
        until(lambda: all(w.now(h) for h in H), 1200 if defaults else 85, "the hosts don't read")
        time.sleep(2)
        span = until(lambda: w.now("h1"), 5, "h1 doesn't read")
        print(f"{what}: stamps lead the date by {span[0] / 1e9 - time.time():.1f} s", flush=True)

    def power_cut(word, disks=None):
        w.power_off(*S, *H)
        for s in disks or ():
            w.state(s).write_bytes(disks[s])
        w.start(*S)
        hosts()
        if word:
            until(lambda: w.status().get("steerer"), 20, "no steerer")
            flags = ("--no-host-survived", "--yes") if disks else AT_ONCE
            until(
                lambda: w.admin("recover", *flags).returncode == 0,
                20,
                "recover fails",
            )
        lead(("backup restored, " if disks else "") + ("--no-host-survived" if word else "waited"))

    def backup():
        return {s: w.state(s).read_bytes() for s in S}

    w.software_clocks()
    w.init(dict.fromkeys(S, "east"), *([] if defaults else ["--refuse-ms", 3]))
    w.start(*S)
    hosts()
    lead("founded")
    saved = backup()
    power_cut(word=defaults)
    if control:
        saved = backup()
    power_cut(word=False)
    power_cut(word=defaults, disks=saved)
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"{count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
