"""Right: `member wait-to-stop` approves no stop that leaves a site with no time, unless it is told
to, and it ends at its timeout (O42).
Trigger: the site has two servers. The control gives it three."""

import sys

from world import World, verdict

control = sys.argv[1:] == ["control"]
west = ["s4", "s5", "s6"] if control else ["s4", "s5"]
sites = {**dict.fromkeys(["s1", "s2", "s3"], "east"), **dict.fromkeys(west, "west")}
with World() as w:
    w.init(sites)
    w.start(*sites)
    w.healthy()
    gate = w.admin("member", "wait-to-stop", "s4")
    said = (gate.stdout + gate.stderr).strip()
    if gate.returncode != (0 if control else 1) or control == ("site west" in said):
        verdict(True, f"it exits {gate.returncode}, and says {said!r}")
    allowed = w.admin("member", "wait-to-stop", "s4", "--allow-site-outage")
    w.power_off("s4")
    second = w.admin("member", "wait-to-stop", "s5", "--allow-site-outage", "--timeout", 2)
    verdict(
        (allowed.returncode, second.returncode) != (0, 3) or "timed out" not in second.stderr,
        f"with leave it exits {allowed.returncode}, and then for the next server "
        f"{second.returncode}: {second.stderr.strip()!r}",
    )
