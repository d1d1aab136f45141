"""Right: `recover --no-host-survived --trust-wall-clocks` is refused on disks that are known to
have missed an era (O12; runbook, "Every server has rebooted"), and without the second flag stamps
never go back (B1, C4).
Trigger: every machine reboots and the disks go back to the files from `init`. The control puts back
a backup of the last era instead."""
import sys
import time

from world import World, disorder, until, verdict

control, unseen = "control" in sys.argv, "unseen" in sys.argv
S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
AT_ONCE = "--no-host-survived", "--trust-wall-clocks", "--yes"
with World() as w:

    def hosts():
        for h in H:
            w.host(h, "east")

    def reading():
        until(lambda: all(w.now(h) for h in H), 50, "the hosts don't read")

    def steerer():
        until(lambda: w.status().get("steerer"), 20, "no steerer")

    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    backup = {s: w.state(s).read_bytes() for s in S}
    w.start(*S)
    hosts()
    w.healthy()
    reading()
    time.sleep(2)

    # A power cut, and the runbook's way on.
    w.power_off(*S, *H)
    w.start(*S)
    hosts()
    steerer()
    until(
        lambda: w.admin("recover", *AT_ONCE, "--timeout", 15).returncode == 0,
        20,
        "no second era",
    )
    reading()
    w.healthy()
    time.sleep(1)
    if control:
        backup = {s: w.state(s).read_bytes() for s in S}

    # Another, in which the disks are lost.
    w.power_off(*S, *H)
    for s in S:
        w.state(s).write_bytes(backup[s])
    if unseen:
        (w.dir / "prod/admin.toml.seen").unlink()
    w.start(*S)
    hosts()
    steerer()
    done = w.admin("recover", *AT_ONCE, "--timeout", 15)
    print(
        f"recover exits {done.returncode}:",
        done.stdout.strip() or done.stderr.strip().splitlines()[-1],
    )
    if done.returncode != 0:
        w.admin("recover", "--no-host-survived", "--yes", "--timeout", 15)
    reading()
    time.sleep(1)
    count, worst = disorder(w.reads)
    verdict(
        done.returncode != (0 if control or unseen else 1) or count,
        (
            f"--trust-wall-clocks on restored disks: exit {done.returncode}; "
            f"{count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s"
        ),
    )
