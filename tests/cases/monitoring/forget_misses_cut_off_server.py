"""Right: a host that `hosts --forget` has retired with exit code 0 stays off the list (O2, O22).
Trigger: one server is paused while the command runs. In the control none is."""

import json
import signal
import sys
import time

from world import World, until, verdict

SERVERS, HOSTS = ["s1", "s2", "s3"], [f"h{n}" for n in range(1, 7)]
with World() as w:

    def listed():
        hosts = json.loads(w.admin("hosts", "--json").stdout)["hosts"]
        return [host["name"] for host in hosts if host["state"] == "silent"]

    def forget():
        return w.admin("hosts", "--forget-silent").returncode

    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    for host in HOSTS:
        w.host(host, "east")
    w.healthy()
    time.sleep(8)
    w.kill(*HOSTS)
    until(lambda: len(listed()) == len(HOSTS), 40, "the hosts are not silent")
    time.sleep(5)
    away = [] if sys.argv[1:] == ["control"] else ["s2"]
    w.signal(signal.SIGSTOP, *away)
    codes = [forget()]
    w.signal(signal.SIGCONT, *away)
    until(lambda: not w.admin("status", "--check", "--servers-only").returncode, 15, "s2 is away")
    if codes == [3]:
        codes.append(forget())
    back = listed()
    verdict(codes[-1] or back, f"`--forget-silent` exits {codes}, and {len(back)} hosts are listed")
