"""Right: after a `recover` that exits 0, commands go on with the recovered servers, since it
deletes admin.toml.latest. A damaged admin.toml.seen costs other commands only a warning
(docs/commands.md).
Trigger: admin.toml.seen is damaged. Backups that lack one change come up on new machines, and are
recovered. In the control that file is sound."""

import json
import re
import signal
import sys
import time

from world import World, until, verdict

SERVERS, HOSTS = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    for host in HOSTS:
        w.host(host, "east")
    w.healthy()
    backups = {name: w.state(name).read_bytes() for name in SERVERS}
    if w.admin("settings", "set", "--poll-ms", 99).returncode:
        sys.exit(2)
    time.sleep(1)
    w.healthy()
    if sys.argv[1:] != ["control"]:
        (w.dir / "prod/admin.toml.seen").write_text("")

    w.power_off(*SERVERS)
    for number, name in enumerate(SERVERS, 50):
        old, toml = w.address(name), w.dir / "prod/servers" / name / "server.toml"
        w.numbers[name] = number
        w.state(name).write_bytes(backups[name])
        toml.write_text(toml.read_text().replace(old, w.address(name)))
    seeds = f"seeds = {json.dumps([w.address(name) for name in SERVERS])}"
    for toml in w.dir.glob("prod/**/*.toml"):
        toml.write_text(re.sub(r"seeds = \[[^]]*]", seeds, toml.read_text()))
    w.signal(signal.SIGHUP, *HOSTS)
    time.sleep(0.5)
    w.start(*SERVERS)
    time.sleep(4)
    until(lambda: "later roster" in json.dumps(w.status().get("waits")), 10, "no recover is due")
    if w.admin("recover", "--yes").returncode:
        sys.exit(2)
    time.sleep(2)
    done = w.admin("settings", "set", "--poll-ms", 120, "--timeout", 5)
    verdict(
        done.returncode,
        f"after the recover, a change exits {done.returncode}: {done.stderr.splitlines()[-1:]}",
    )
