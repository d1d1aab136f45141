"""Right: `status` doesn't offer coordinates as the remedy for sites that have them.
Trigger: two sites 30 ms apart, both with coordinates. The control gives none, and gets that
advice."""

import sys

from world import World, until, verdict

east, west = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
places = [] if "control" in sys.argv else ["--place", "east,39,-77", "--place", "west,39,-87"]
with World(relayed=True) as w:
    w.init({**dict.fromkeys(east, "east"), **dict.fromkeys(west, "west")}, *places)
    for a in map(w.number, east):
        for b in map(w.number, west):
            w.delays[a, b] = w.delays[b, a] = 15
    w.start(*east, *west)

    def warnings() -> str:
        text = "; ".join(w.status().get("warnings", []))
        return text if "geography can't meet" in text else ""

    said = until(warnings, 30, "the sites don't count as too wide")
    verdict(("coordinates" in said) == bool(places), said)
