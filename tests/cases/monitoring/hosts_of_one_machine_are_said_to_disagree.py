"""Right: when hosts can't hand the time back because they count as one machine, `status` says so.
Trigger: six agents that agree share a boot id, as agents in containers on one machine do under the
packaged unit, and all servers reboot. In the control each has its own."""

import sys

from world import World, until, verdict

servers, hosts = ["s1", "s2", "s3"], [f"h{n}" for n in range(6)]
with World() as w:
    if "control" in sys.argv:
        w.software_clocks()
    w.init(dict.fromkeys(servers, "east"))
    w.start(*servers)
    for host in hosts:
        w.host(host, "east")
    w.healthy()
    w.power_off(*servers)
    w.start(*servers)

    def waits() -> str:
        return " ".join(wait["why"] for wait in w.status().get("waits", []))

    def have_time() -> bool:
        return w.admin("status", "--check", "--servers-only").returncode == 0

    until(lambda: "only hosts" in waits() or have_time(), 40, "the servers decide nothing")
    said = waits()
    verdict("only hosts" in said and "boot id" not in said, f"status says: {said or 'nothing'}")
