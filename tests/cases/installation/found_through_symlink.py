"""Right: `found` is refused if this admin.toml has seen the cluster run (O10), so that stamps never
go back (B1), and commands work after all seeds are replaced (O5). Both rest on admin.toml.seen.
Trigger: --config is a symbolic link to prod/admin.toml, as /etc/spanclock/admin.toml may well be.
The control names the file itself."""
import sys
import time

from world import World, disorder, until, verdict

control = sys.argv[1:] == ["control"]
S, N, H = ["s1", "s2", "s3"], ["s4", "s5", "s6"], ["h1", "h2", "h3"]
AT_ONCE = "--no-host-survived", "--trust-wall-clocks", "--yes"
with World() as w:

    def hosts():
        for h in H:
            w.host(h, "east")

    def reading():
        until(lambda: all(w.now(h) for h in H), 20, "the hosts don't read")

    def admin(*words):
        return w.admin(*words, at="prod" if control else "etc")

    def steerer():
        until(
            lambda: '"steerer":"' in admin("status", "--json", "--timeout", 2).stdout,
            20,
            "no steerer",
        )

    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    (w.dir / "etc").mkdir()
    for name in ("admin.toml", "admin.keys"):
        (w.dir / "etc" / name).symlink_to(w.dir / "prod" / name)
    from_init = {s: w.state(s).read_bytes() for s in S}
    w.start(*S)
    hosts()
    steerer()
    reading()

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

    # Every seed is replaced, by the runbook.
    for s in N:
        w.join(s, "east")
    for s in S:
        until(lambda: admin("member", "remove", s).returncode == 0, 10, "no removal")
    steerer()
    time.sleep(1)
    w.kill(*S)
    status = admin("status", "--timeout", 3)
    print(f"with all seeds replaced, status exits {status.returncode}", status.stderr.strip())

    # Every disk is lost, and the files from `init` come back. `status` then offers `found`.
    w.power_off(*S, *N, *H)
    for s in S:
        w.state(s).write_bytes(from_init[s])
    w.start(*S)
    hosts()
    steerer()
    found = admin("found", "--timeout", 15)
    print(f"found exits {found.returncode}:", (found.stdout + found.stderr).splitlines()[0])
    if found.returncode == 0:
        reading()
    time.sleep(1)
    count, worst = disorder(w.reads)
    verdict(
        status.returncode or found.returncode != 1 or count,
        (
            f"status exits {status.returncode} (0 is right), a second found exits"
            f" {found.returncode} (1 is right); {count} of {len(w.reads)} reads lie below earlier"
            f" ones, by up to {worst / 1000:.1f} s"
        ),
    )
