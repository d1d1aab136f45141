"""A real Prometheus ($PROMETHEUS, or on the PATH) with the shipped rules, unchanged, that scrapes a
World's servers."""
import json
import os
import shutil
import sys
import urllib.parse
import urllib.request
from pathlib import Path

from world import World, until

PROGRAM = shutil.which(os.environ.get("PROMETHEUS", "prometheus"))
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
if not PROGRAM:
    print("could not set the scene: no prometheus")
    sys.exit(2)


class Watched(World):
    def http(self, name):
        return f"{self.real}.{self.number(name)}:{self.port + 2}"

    def adapt(self, name, at="prod"):
        super().adapt(name, at)
        path = self.dir / at / "servers" / name / "server.toml"
        path.write_text(f'http = "{self.http(name)}"\n' + path.read_text())

    def watch(self, names, every=10):
        config = {
            "global": {"scrape_interval": f"{every}s", "evaluation_interval": f"{every}s"},
            "rule_files": [str(Path("packaging/prometheus/alerts.yml").resolve())],
            "scrape_configs": [
                {
                    "job_name": "spanclock",
                    "static_configs": [{"targets": [self.http(n) for n in names]}],
                }
            ],
        }
        (self.dir / "prometheus.yml").write_text(json.dumps(config))
        self.argv["prometheus"] = [
            PROGRAM,
            f"--config.file={self.dir}/prometheus.yml",
            f"--storage.tsdb.path={self.dir}/tsdb",
            f"--web.listen-address={self.http('prometheus')}",
        ]
        self.start("prometheus")
        until(lambda: len(self.query("up")) == len(names), 30, "Prometheus doesn't scrape")

    def query(self, expression):
        try:
            return json.load(
                DIRECT.open(
                    f"http://{self.http('prometheus')}/api/v1/query"
                    f"?query={urllib.parse.quote(expression)}",
                    timeout=3,
                )
            )["data"]["result"]
        except OSError:
            return []

    def values(self, metric):
        return {r["metric"].get("server"): float(r["value"][1]) for r in self.query(metric)}

    def alerts(self, window="10m"):
        """Each alert that has been pending or firing."""
        return sorted(
            {
                (r["metric"]["alertname"], r["metric"]["alertstate"])
                for r in self.query(f"count_over_time(ALERTS[{window}])")
            }
        )
