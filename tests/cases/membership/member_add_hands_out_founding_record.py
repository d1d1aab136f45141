"""Right: a removed server comes back "as a new one. It may keep its name and keys", by `member add
--files-only`, whose files have "no state to copy" (runbook; O15). `member add` exits 0 only once
the cluster has the change (O8, B5), and reads stay in order (B1).
Trigger: the three servers from `init` are lost with their site, and rebuilt under their names:
their folders in prod/ still hold the founding record. A server added meanwhile steers. refuse_ms is
6, to shorten an era's wait. The control deletes those folders first."""
import json
import re
import shutil
import signal
import sys
import time

from world import World, disorder, until, verdict

control = sys.argv[1:] == ["control"]
EAST, WEST = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
with World() as w:

    def install(name):
        """Copies prod/servers/NAME to a machine with an empty disk, and starts it there."""
        machine = w.dir / "machines" / name
        shutil.rmtree(machine, ignore_errors=True)
        shutil.copytree(w.dir / "prod/servers" / name, machine)
        w.argv[name][2] = machine / "server.toml"
        w.start(name)

    def add(name, site, *more):
        return w.admin("member", "add", name, "--site", site, "--address", w.address(name), *more)

    def files(name, site):
        new = not (w.dir / "prod/servers" / name).exists()
        if add(name, site, "--files-only").returncode:
            sys.exit(2)
        if new:
            w.adapt(name)

    w.software_clocks()
    w.init(dict.fromkeys(EAST, "east"), "--refuse-ms", 6)
    for s in EAST:
        install(s)
    w.host("he", "east")
    w.healthy()
    for s in WEST:
        files(s, "west")
        install(s)
        if add(s, "west").returncode:
            sys.exit(2)
    w.cli("key", "issue", "west", "--dir", w.dir / "prod")
    w.host("hw", "west")
    w.healthy()
    until(lambda: w.now("hw"), 10, "hw doesn't read")

    w.power_off(*EAST, "he")
    until(lambda: w.admin("recover", "--yes").returncode == 0, 20, "recover fails")
    config = w.dir / "prod/hosts/west/agent.toml"  # as the runbook says after a removal
    config.write_text(
        re.sub(
            r"seeds = \[[^]]*]",
            f"seeds = {json.dumps([w.address(s) for s in WEST])}",
            config.read_text(),
        )
    )
    w.signal(signal.SIGHUP, "hw")
    files("s7", "west")
    install("s7")  # its seeds are the members of the day
    if add("s7", "west").returncode:
        sys.exit(2)
    until(lambda: w.admin("steer", "transfer", "s7").returncode == 0, 10, "s7 doesn't steer")
    print("without the lost site:", [m["name"] for m in w.status()["members"]])

    for s in EAST:
        if control:
            shutil.rmtree(w.dir / "prod/servers" / s)
        files(s, "east")
    for s in EAST:
        install(s)
    w.host("he", "east")
    time.sleep(3)
    codes = [(r := add(s, "east")).returncode for s in EAST]
    print("member add exits", codes, r.stdout.strip())

    until(lambda: w.now("he"), 40)
    time.sleep(2)
    (w.dir / "prod/west.toml").write_text(f'seeds = ["{w.address("s4")}"]\nkeys = "admin.keys"\n')
    west = [m["name"] for m in w.status(config="west.toml")["members"]]
    print(
        "status shows",
        [m["name"] for m in w.status()["members"]],
        "and --check exits",
        w.admin("status", "--check").returncode,
        "; s4 knows",
        west,
    )
    missing = [s for s, code in zip(EAST, codes) if code == 0 and s not in west]
    count, worst = disorder(w.reads)
    verdict(
        set(EAST) - set(west) or count,
        (
            f"acknowledged but no members: {missing}; {count} of {len(w.reads)} reads lie below"
            f" earlier ones, by up to {worst / 1000:.1f} s"
        ),
    )
