"""Right: `found` is refused if this admin.toml has seen the cluster run (O10), so that stamps never
go back (B1). Removing a former member succeeds (O8), or else the commands say that they can't keep
admin.toml.seen.
Trigger: admin.toml lies in a read-only folder, as in every pod of the chart, or for a user who may
only read it. In the control it is writable."""
import shutil
import subprocess
import sys
import time

from world import BIN, World, disorder, until, verdict

control = sys.argv[1:] == ["control"]
S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
AT_ONCE = "--no-host-survived", "--trust-wall-clocks", "--yes"
with World() as w:
    etc, warnings = w.dir / "etc", []

    def admin(*words):
        mount = "true" if control else f"mount --bind -o ro {etc} {etc}"
        done = subprocess.run(
            [
                "unshare",
                "-m",
                "sh",
                "-c",
                mount + ' && exec "$@"',
                "-",
                BIN / "spanclock",
                *map(str, words),
                "--config",
                etc / "admin.toml",
            ],
            capture_output=True,
            text=True,
            stdin=subprocess.DEVNULL,
        )
        if ".seen" in done.stderr:
            warnings.append(done.stderr)
        return done

    def hosts():
        for h in H:
            w.host(h, "east")

    def reading():
        until(lambda: all(w.now(h) for h in H), 20, "the hosts don't read")

    def steerer():
        until(
            lambda: '"steerer":"' in admin("status", "--json", "--timeout", 2).stdout,
            20,
            "no steerer",
        )

    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    etc.mkdir()
    for name in ("admin.toml", "admin.keys"):
        shutil.copy(w.dir / "prod" / name, etc)
    from_init = {s: w.state(s).read_bytes() for s in S}
    w.start(*S)
    hosts()
    steerer()
    reading()
    w.join("s4", "east")
    removals = [admin("member", "remove", "s4").returncode for _ in range(2)]
    w.power_off("s4")

    # A power cut, and the runbook's way on.
    w.power_off(*S, *H)
    w.start(*S)
    hosts()
    steerer()
    until(
        lambda: admin("recover", *AT_ONCE, "--timeout", 15).returncode == 0,
        20,
        "no second era",
    )
    reading()
    steerer()

    # Every disk is lost, and the files from `init` come back. `status` then offers `found`.
    w.power_off(*S, *H)
    for s in S:
        w.state(s).write_bytes(from_init[s])
    w.start(*S)
    hosts()
    steerer()
    found = admin("found", "--timeout", 15)
    if found.returncode == 0:
        reading()
    time.sleep(1)
    count, worst = disorder(w.reads)
    verdict(
        found.returncode != 1 or count or (any(removals) and not warnings),
        (
            f"a removal and its repeat exit {removals}; a second found exits {found.returncode} (1"
            f" is right), with {len(warnings)} warnings; {count} of {len(w.reads)} reads lie below"
            f" earlier ones, by up to {worst / 1000:.1f} s"
        ),
    )
