"""Right: after the runbook's restore, the `recover` that `status` asks for goes on with the members
that answer (docs/runbook.md, O11).
Trigger: s1 was removed, and is switched on again at a seed's address. All members are lost, and
their backups come up on new machines. Those still list s5, which is dead and was removed since. In
the control s1 is off by then."""

import json
import re
import signal
import sys
import time

from world import World, until, verdict

MEMBERS, HOSTS = ["s2", "s3", "s4"], ["h1", "h2", "h3"]
with World() as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.start("s1", "s2", "s3")
    for host in HOSTS:
        w.host(host, "east")
    w.healthy()
    w.power_off("s1")
    if w.admin("member", "remove", "s1").returncode:
        sys.exit(2)
    w.start("s1")
    w.join("s4", "east")
    w.join("s5", "east")
    w.healthy()
    backups = {name: w.state(name).read_bytes() for name in MEMBERS}
    w.power_off("s5")
    if w.admin("member", "remove", "s5").returncode:
        sys.exit(2)
    time.sleep(1)
    w.healthy()

    w.power_off(*MEMBERS)
    if sys.argv[1:] == ["control"]:
        w.kill("s1")
    for number, name in enumerate(MEMBERS, 50):
        old, toml = w.address(name), w.dir / "prod/servers" / name / "server.toml"
        w.numbers[name] = number
        w.state(name).write_bytes(backups[name])
        toml.write_text(toml.read_text().replace(old, w.address(name)))
    for toml in w.dir.glob("prod/**/*.toml"):
        seeds = MEMBERS[::-1] + ["s1"] * (toml.name == "admin.toml")
        line = f"seeds = {json.dumps([w.address(name) for name in seeds])}"
        toml.write_text(re.sub(r"seeds = \[[^]]*]", line, toml.read_text()))
    w.signal(signal.SIGHUP, *HOSTS)
    time.sleep(0.5)
    w.start(*MEMBERS)
    time.sleep(4)
    until(lambda: "recover" in json.dumps(w.status().get("waits")), 10, "no recover is due")

    done = w.admin("recover", "--yes", "--trust-hosts", "--timeout", 20)
    verdict(
        done.returncode,
        f"`recover` exits {done.returncode}: "
        f"{(done.stderr or done.stdout).strip().splitlines()[-1]}",
    )
