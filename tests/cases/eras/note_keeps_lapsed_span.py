"""Right: a server that has given the time keeps it through a restart of its process, so the
cluster goes on in its era while two servers of a site kept the time (C6, C37, C38).
Trigger: s3 was stopped until its span had passed `refuse_ms`. It starts and gives time again. Just
then it is killed once more, and s1, s4 and s5 reboot. In the control it first runs for a second.
refuse_ms is 4, so that its span lapses in 12 s and not in 12 minutes."""

import sys
import time

from world import MS, World, until, verdict

control = sys.argv[1:] == ["control"]
SERVERS = ["s1", "s2", "s3", "s4", "s5"]
with World() as w:

    def narrow() -> list[str]:
        members = w.status().get("members", [])
        return [m["name"] for m in members if (m.get("half_width_ns") or 4 * MS) < MS]

    w.init(dict.fromkeys(SERVERS, "east"), "--refuse-ms", 4)
    w.start(*SERVERS)
    w.host("h1", "east")
    w.healthy()
    if w.admin("steer", "transfer", "s2").returncode:
        sys.exit(2)
    w.healthy()
    w.kill("s3")
    time.sleep(14)
    w.start("s3")
    began = time.monotonic()
    time.sleep(0.15)
    until(lambda: narrow() == SERVERS, 10, "s3 gets no time")
    if control:
        time.sleep(1)
    elif time.monotonic() - began > 0.48:
        print("could not set the scene: s3 took too long to give time")
        sys.exit(2)
    w.kill("s3")
    w.power_off("s1", "s4", "s5")
    w.start("s3", "s1", "s4", "s5")
    time.sleep(1)
    back = until(lambda: narrow() == SERVERS and not w.status()["waits"], 15)
    verdict(
        not back,
        f"narrow servers: {narrow()}; h1 {'reads' if w.now('h1') else 'refuses'}; waits: "
        f"{[wait['why'] for wait in w.status()['waits']]}",
    )
