"""Right: the dashboard's "Sites lost" shows 1 when a site is lost, as `SpanclockSiteLost` does, and
"Servers missing" counts the members "that Prometheus can't scrape" (docs/monitoring.md, and the
panels' own descriptions).
Trigger: the lost site has most of the servers, so that no steerer is left. Then the other servers
are lost too. Each panel's query then gives no series at all, the panel has no mapping for that, and
its base colour is green. `control`: the smaller site is lost, and nothing else."""

import json
import sys
import time
from pathlib import Path

from prom import Watched
from verdicts import require_soundness
from world import until, verdict

EAST, WEST = ["e1", "e2", "e3", "e4"], ["w1", "w2", "w3"]
PANELS = json.loads(Path("packaging/grafana/spanclock.json").read_text())["panels"]
control = sys.argv[1:] == ["control"]
with Watched() as w:
    w.init({**dict.fromkeys(EAST, "east"), **dict.fromkeys(WEST, "west")})
    w.start(*EAST, *WEST)
    w.host("h1", "east")
    w.healthy()
    w.watch(EAST + WEST, every=1)
    steered = until(lambda: w.query("spanclock_server_site_steered"), 20, "no site is steered")

    def shown(title):
        """The figure, and whether the panel would look like trouble."""
        panel = next(panel for panel in PANELS if panel["title"] == title)
        asked = panel["targets"][0]["expr"].replace("$cluster", steered[0]["metric"]["cluster_id"])
        if rows := w.query(asked):
            return rows[0]["value"][1], float(rows[0]["value"][1]) >= 1
        defaults = panel["fieldConfig"]["defaults"]
        green = defaults["thresholds"]["steps"][0]["color"] == "green"
        return "no data", not green or "mappings" in defaults

    w.kill(*WEST if control else EAST)
    until(lambda: w.query('ALERTS{alertname="SpanclockSiteLost"}'), 30, "no alert of a lost site")
    time.sleep(2)
    sites = shown("Sites lost")
    w.kill(*WEST)
    time.sleep(4)
    servers = shown("Servers missing")
    require_soundness()
    verdict(
        not (sites[1] and servers[1]),
        f"with a site lost, 'Sites lost' has {sites[0]}; with {3 if control else 7} of 7 servers"
        f" dead, 'Servers missing' has {servers[0]}",
    )
