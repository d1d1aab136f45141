"""Right: with one of three servers dead, `SpanclockMajorityAtRisk`, `SpanclockServerMissing` and
`SpanclockSiteAtRisk` become pending, and the dashboard shows one steerer and one missing server
(docs/monitoring.md).
Trigger: Prometheus finds each server twice, as it does with a job for pods beside a job for their
Service. The rules and the panels add up series and not servers, so two servers count as four.
`control`: one job."""

import json
import sys
import time
from pathlib import Path

from prom import Watched
from verdicts import require_soundness
from world import until, verdict

JOBS = ["pods"] if sys.argv[1:] == ["control"] else ["pods", "service"]
WANTED = ["SpanclockMajorityAtRisk", "SpanclockServerMissing", "SpanclockSiteAtRisk"]
SERVERS = ["s1", "s2", "s3"]


class Twice(Watched):
    def start(self, *names):
        if names == ("prometheus",):
            path = self.dir / "prometheus.yml"
            config = json.loads(path.read_text())
            job = config["scrape_configs"][0]
            config["scrape_configs"] = [{**job, "job_name": name} for name in JOBS]
            path.write_text(json.dumps(config))
        super().start(*names)

    def query(self, expression):
        return super().query('up{job="pods"}' if expression == "up" else expression)


with Twice() as w:
    w.init(dict.fromkeys(SERVERS, "a"))
    w.start(*SERVERS)
    w.host("h1", "a")
    w.healthy()
    w.watch(SERVERS, every=1)
    members = until(
        lambda: len(found := w.query("spanclock_server_members")) == 3 * len(JOBS) and found,
        20,
        "not all targets are scraped",
    )
    steerer = until(lambda: w.status().get("steerer"), 10, "no steerer")
    w.kill(next(name for name in SERVERS if name != steerer))
    time.sleep(12)
    raised = {alert["metric"]["alertname"] for alert in w.query("ALERTS")}
    shown = {}
    for panel in json.loads(Path("packaging/grafana/spanclock.json").read_text())["panels"]:
        if panel["title"] in ("Steerers", "Servers missing"):
            asked = panel["targets"][0]["expr"]
            asked = asked.replace("$cluster", members[0]["metric"]["cluster_id"])
            shown[panel["title"]] = [float(row["value"][1]) for row in w.query(asked)]
    silent = [name for name in WANTED if name not in raised]
    require_soundness()
    verdict(
        silent or any(values != [1] for values in shown.values()),
        f"one of three servers is dead; alerts that stay silent: {silent}; the dashboard: {shown}",
    )
