"""Right: a new era begins above all earlier reads (C4, B1), also on a backup that missed one era
that an operator's word began (docs/guarantees.md).
Trigger: after the backup, takeover_ms is raised to 5000, which lengthens the holds of the missed
era. refuse_ms is 3, to shorten the waits. The control leaves takeover_ms alone."""
import sys
import time

from world import World, disorder, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2"]
AT_ONCE = "--no-host-survived", "--trust-wall-clocks", "--yes"
with World() as w:

    def lead(what):
        until(lambda: all(w.now(h) for h in H), 70, "the hosts don't read")
        time.sleep(1)
        span = until(lambda: w.now("h1"), 5, "h1 doesn't read")
        print(f"{what}: stamps lead the date by {span[0] / 1e9 - time.time():.1f} s", flush=True)

    def power_on():
        w.start(*S)
        for h in H:
            w.host(h, "east")

    def word():
        said = w.admin("recover", *AT_ONCE)
        return said.returncode == 0

    w.software_clocks()
    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 3)
    power_on()
    lead("founded")
    backup = {s: w.state(s).read_bytes() for s in S}
    if "control" not in sys.argv and w.admin("settings", "set", "--takeover-ms", 5000).returncode:
        print("could not set the scene: takeover_ms")
        sys.exit(2)
    for disks in ({}, backup):
        w.power_off(*S, *H)
        for s in disks:
            w.state(s).write_bytes(disks[s])
        if disks:  # that file would show the missed era, and the word would be refused
            (w.dir / "prod/admin.toml.seen").unlink()
        power_on()
        until(lambda: w.status().get("steerer"), 40, "no steerer")
        until(word, 40, "recover fails")
        lead("backup restored" if disks else "--no-host-survived")
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"{count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
