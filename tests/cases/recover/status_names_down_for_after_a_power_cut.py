"""The command that `status` names for a wait works when its word is true (O6), and exit 3 is for
a command that got no answer (O2).

Trigger: everything loses power, and one server of three doesn't come back. `status` names
`recover --down-for`, which can't work, since nobody has a span. In the control the hosts run on."""

import re
import sys
import time

from world import World, until, verdict

SERVERS, HOSTS = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    for name in HOSTS:
        w.host(name, "east")
    until(lambda: all(map(w.now, HOSTS)), 20, "no time")
    rebooted = [] if "control" in sys.argv else HOSTS
    w.power_off(*SERVERS, *rebooted)
    lost = time.monotonic()
    w.start("s1", "s2")
    for name in rebooted:
        w.host(name, "east")
    time.sleep(8)

    def named():
        remedies = " ".join(wait["remedy"] for wait in w.status().get("waits", []))
        return re.search(r"`spanclock (recover[^`]*)`", remedies)

    command = until(named, 10, "`status` names no command")[1]
    tries = []
    while len(tries) < 2 and (not tries or tries[-1].returncode == 3):
        words = command.replace("DURATION", f"{int(time.monotonic() - lost)}s").split()
        tries.append(w.admin(*words, "--yes"))
    codes = [done.returncode for done in tries]
    verdict(
        codes[-1] != 0,
        f"`status` names `{command}`, which exits {codes}: {tries[-1].stderr.strip()[-200:]}",
    )
