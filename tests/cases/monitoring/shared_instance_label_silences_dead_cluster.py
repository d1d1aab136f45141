"""Right: SpanclockNoServers fires when every server of a cluster has died, and Prometheus still
scrapes them in vain (docs/runbook.md). No other alert can fire then.
Trigger: one Prometheus has two clusters, in a job each, and their servers have the same `instance`
labels. Prometheus requires those to differ only within a job. Here each label is a server's name,
as it is where a job takes it from the pod. In the control the names have their cluster's in
front."""

import json
import signal
import sys
import time
from pathlib import Path

from prom import PROGRAM, Watched
from world import until

NAMES = ["s1", "s2", "s3"]
RULES = Path("packaging/prometheus/alerts.yml").resolve()


def job(cluster: str, world: Watched) -> dict:
    prefix = f"{cluster}-" if "control" in sys.argv else ""
    return {
        "job_name": cluster,
        "static_configs": [
            {"targets": [world.http(name)], "labels": {"instance": prefix + name}} for name in NAMES
        ],
    }


with Watched() as staging, Watched() as live:
    signal.alarm(200)
    for world in staging, live:
        world.init(dict.fromkeys(NAMES, "east"))
        world.start(*NAMES)
        world.healthy()
    (staging.dir / "prometheus.yml").write_text(
        json.dumps(
            {
                "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
                "rule_files": [str(RULES)],
                "scrape_configs": [job("staging", staging), job("live", live)],
            }
        )
    )
    staging.argv["prometheus"] = [
        PROGRAM,
        f"--config.file={staging.dir}/prometheus.yml",
        f"--storage.tsdb.path={staging.dir}/tsdb",
        f"--web.listen-address={staging.http('prometheus')}",
    ]
    staging.start("prometheus")
    until(lambda: len(staging.query("spanclock_server_members")) == 6, 25, "no six servers scraped")
    live.kill(*NAMES)
    killed = time.monotonic()
    until(lambda: len(staging.query("up == 0")) == 3, 10, "the dead servers still answer")
    fired = until(lambda: ("SpanclockNoServers", "firing") in staging.alerts(), 75)
    active = [alert["metric"]["alertname"] for alert in staging.query("ALERTS")]
    print(
        f"{time.monotonic() - killed:.0f} s after all servers of one cluster died, the alerts "
        f"that were pending or firing were {active}"
    )
sys.exit(0 if fired else 1)
