"""Right: a cluster of 0.6.0 at feature level 4 upgrades one server at a time. No list of voters has
weights while a server of that release is a member, and afterwards a site goes on with two of its
five servers (docs/own-scopes.md).
Trigger: the upgrade, and then the loss of three servers. The control loses none."""

import os
import sys
from pathlib import Path

from world import BIN, World, until, verdict

SERVERS = {f"{site}{n}": site for site in "ab" for n in range(1, 6)}
WEIGHTED = 6  # the state file's format

with World() as w:
    w.bin = Path(os.environ["LAST_RELEASE"]) / "build/bin"
    w.init(SERVERS, "--feature-level", 4)
    w.start(*SERVERS)
    w.healthy()

    def weighted() -> list[str]:
        return [name for name in SERVERS if w.state(name).read_bytes()[8] >= WEIGHTED]

    def site() -> dict:
        return next((one for one in w.status().get("scopes", []) if one["name"] == "a"), {})

    def settled_steerer() -> str | None:
        seen = site()
        return seen.get("steerer") if seen.get("steered") and not seen["changing_voters"] else None

    w.bin = BIN
    for name in SERVERS:
        if early := weighted():
            verdict(True, f"{early} have weighted lists before {name} is upgraded")
        w.kill(name)
        w.argv[name][0] = BIN / w.argv[name][0].name
        w.start(name)
        w.healthy()
    if not until(lambda: len(weighted()) == len(SERVERS), 20):
        verdict(True, f"only {weighted()} have weighted lists after the upgrade")
    steerer = until(settled_steerer, 20, "the change of voters doesn't end")
    others = [name for name in SERVERS if SERVERS[name] == "a" and name != steerer]
    lost = [] if "control" in sys.argv else [steerer, *others[:2]]
    w.kill(*lost)
    goes_on = until(lambda: settled_steerer() not in [None, *lost], 20)
    verdict(not goes_on, f"without {lost}, the site is steered by {site().get('steerer')}")
