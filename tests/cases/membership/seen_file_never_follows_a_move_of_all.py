"""Right: `admin.toml.seen` keeps the members' addresses, so commands work while the seeds are gone
or DNS is down (O5), also after any number of servers have changed address (C33).

Trigger: all three servers move, and the one seed is set to the new address of s1. A `status`
succeeds. Then s1 stops. In the control, s3 stays where it was.
"""

import re
import sys

from world import World, until, verdict

SERVERS = ["s1", "s2", "s3"]
with World() as w:
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    w.healthy()
    moved = SERVERS[:2] if "control" in sys.argv else SERVERS
    places = {name: w.address("new-" + name if name in moved else name) for name in SERVERS}
    w.kill(*moved)
    for path in w.dir.glob("prod/servers/*/server.toml"):
        text = path.read_text()
        for name in moved:
            text = text.replace(w.address(name), places[name])
        path.write_text(text)
    admin = w.dir / "prod/admin.toml"
    admin.write_text(re.sub(r"seeds = \[[^]]*\]", f'seeds = ["{places["s1"]}"]', admin.read_text()))
    (w.dir / "prod/other.toml").write_text(f'seeds = ["{places["s2"]}"]\nkeys = "admin.keys"\n')
    w.start(*moved)
    until(
        lambda: {m["name"]: m["address"] for m in w.status().get("members", [])} == places,
        20,
        "the servers did not move",
    )
    w.healthy()
    seen = (w.dir / "prod/admin.toml.seen").read_text()
    w.kill("s1")
    until(lambda: w.status(config="other.toml").get("steerer") in ("s2", "s3"), 10, "nobody steers")
    code = w.admin("status", "--timeout", 5).returncode
    known = sum(place in seen for place in places.values())
    verdict(code == 3, f"the file has {known} of 3 present addresses, and status exits {code}")
