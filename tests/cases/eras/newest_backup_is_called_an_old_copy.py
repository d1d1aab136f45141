"""Of restored `state` files "the newest counts, in whichever order they start" (docs/runbook.md).
`--trust-wall-clocks` is refused only if the disks have missed an era, and the command that `status`
names works when its word is true (O6).

Trigger: after a power cut, the servers start on backups from before the last era. The operator then
finds s3's last `state`, puts it back, and restarts s3. In the control s3 has it from the start."""

import re
import sys
import time

from world import World, disorder, until, verdict

SERVERS, HOSTS = ["s1", "s2", "s3"], ["h1", "h2", "h3"]


def start_all(w):
    w.start(*SERVERS)
    for name in HOSTS:
        w.host(name, "east")


def follow_status(w):
    def named():
        remedies = " ".join(wait["remedy"] for wait in w.status().get("waits", []))
        return re.search(r"`spanclock (recover --no-host[^`]*)`", remedies)

    time.sleep(5)
    command = until(named, 10, "`status` names no command")[1]
    return command, w.admin(*command.split(), "--yes")


with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(SERVERS, "east"))
    start_all(w)
    until(lambda: all(map(w.now, HOSTS)), 20, "no time")
    time.sleep(1)
    backups = {name: w.state(name).read_bytes() for name in SERVERS}
    w.power_off(*SERVERS, *HOSTS)
    start_all(w)
    follow_status(w)
    until(lambda: all(map(w.now, HOSTS)), 20, "no second era")
    time.sleep(2)
    w.status()
    w.power_off(*SERVERS, *HOSTS)
    newest = w.state("s3").read_bytes()
    for name in SERVERS[: 2 if "control" in sys.argv else 3]:
        w.state(name).write_bytes(backups[name])
    start_all(w)
    until(lambda: w.status().get("steerer"), 20, "no steerer")
    if "control" not in sys.argv:
        time.sleep(2)
        w.power_off("s3")
        w.state("s3").write_bytes(newest)
        w.start("s3")
    command, done = follow_status(w)
    reads = until(lambda: all(map(w.now, HOSTS)), 5)
    verdict(
        done.returncode or disorder(w.reads)[0],
        f"`status` names `{command}`, which exits {done.returncode}; the hosts"
        f" {'read' if reads else 'refuse'}: {done.stderr.splitlines()[-1]}",
    )
