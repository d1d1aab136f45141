"""Right: after the runbook's restore and the `recover` that `status` asks for, the servers are the
cluster, and the lost changes can be made again (docs/runbook.md; docs/commands.md: "A `recover`
that they need does so too").
Trigger: all servers are lost, and their backups, which lack one change of settings, come up on new
machines. In the control these have the old addresses."""

import json
import signal
import sys
import time

from world import World, until, verdict

SERVERS = ["s1", "s2", "s3"]
with World() as w:
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    w.host("h1", "east")
    w.healthy()
    backups = {name: w.state(name).read_bytes() for name in SERVERS}
    if w.admin("settings", "set", "--poll-ms", 150).returncode:
        sys.exit(2)
    time.sleep(1)
    w.healthy()
    w.power_off(*SERVERS)
    for number, name in enumerate(SERVERS, 50):
        old = w.address(name)
        if sys.argv[1:] != ["control"]:
            w.numbers[name] = number
        w.state(name).write_bytes(backups[name])
        for toml in w.dir.glob("prod/**/*.toml"):
            toml.write_text(toml.read_text().replace(old, w.address(name)))
    w.signal(signal.SIGHUP, "h1")
    time.sleep(1)
    w.start(*SERVERS)
    until(lambda: "later roster" in json.dumps(w.status().get("waits")), 10, "no recover is due")

    if w.admin("recover", "--yes", "--trust-hosts", "--timeout", 20).returncode:
        sys.exit(2)
    until(lambda: w.status()["sites"][0]["serving"] == 3, 10, "the servers give no time")
    again = w.admin("recover", "--yes", "--trust-hosts", "--timeout", 20)
    change = w.admin("settings", "set", "--poll-ms", 150, "--timeout", 3)
    verdict(
        change.returncode,
        f"`recover` exited 0, and all give time; once more it exits {again.returncode}; the lost "
        f"change exits {change.returncode}: {change.stderr.strip()}",
    )
