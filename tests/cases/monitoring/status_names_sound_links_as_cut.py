"""Right: `status` says that a link is cut only if it is (docs/commands.md, O6).
Trigger: a link between two servers that are no anchors is cut, and a second `status` follows the
first, so that it ends about 2 s after the first began. The control leaves 3 s between any two."""

import sys
import time

from world import World, verdict

control = sys.argv[1:] == ["control"]
S = [f"s{n}" for n in range(1, 9)]
with World(relayed=True) as w:
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    w.healthy()
    if w.admin("steer", "transfer", "s1").returncode:
        sys.exit(2)
    time.sleep(2)
    plain = [m for m in w.status()["members"] if not m["anchor"] and m["state"] == "following"]
    one, other = sorted(member["name"] for member in plain[:2])
    w.cut([one], [other])
    true = f"the link is cut between {one} and {other}; check the network and the firewall"
    said = []
    for gap in (1.06, 1.09, 1.12, 1.15, 1.18, 1.21):
        time.sleep(2.2)
        began = time.monotonic()
        said += w.status()["warnings"]
        time.sleep(max(began + (3.2 if control else gap) - time.monotonic(), 0))
        said += w.status()["warnings"]
    false = [text for text in said if "link is cut" in text and text != true]
    if true not in said:
        sys.exit(2)
    verdict(false, f"{len(false)} of 12 looks name sound links: {false[:1]}")
