"""Right: while an agent holds back its first span, `why` doesn't say that the servers give no time.
Trigger: the host's servers are 30 ms away, as when it has another region's agent.toml. The control
adds no delay."""

import json
import sys

from world import World, until, verdict

with World(relayed=True) as w:
    servers = ["s1", "s2", "s3"]
    w.init(dict.fromkeys(servers, "east"))
    w.start(*servers)
    w.host("near", "east")
    w.healthy()
    for server in () if "control" in sys.argv else servers:
        for link in (w.number("h1"), w.number(server)), (w.number(server), w.number("h1")):
            w.delays[link] = 15
    w.host("h1", "east")
    causes = []

    def reads() -> bool:
        why = json.loads(w.cli("why", "--json", "--page", w.shm / "h1.page").stdout or "{}")
        if why.get("state") == "synced" and why["refusal"]:
            causes.append(why["cause"])
        return bool(w.now("h1"))

    until(reads, 30, "the host gets no time")
    others = [cause for cause in causes if "holds it back" not in cause]
    verdict(others, f"{len(others)} of {len(causes)} causes weren't the hold: {others[:1]}")
