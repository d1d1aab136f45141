"""Asks a real Prometheus each query of the Grafana dashboard."""

import contextlib
import json
import re
import socket
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from live import expect, running

DASHBOARD = Path(__file__).resolve().parents[2] / "packaging" / "grafana" / "spanclock.json"
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@contextlib.contextmanager
def prometheus(program: Path, urls: list[str]) -> Iterator[str]:
    """Scrapes the servers whose pages are at `urls`. Gives its own address."""
    with tempfile.TemporaryDirectory() as folder:
        # An address of loopback that no other test uses, so that the port stays free.
        with socket.create_server(("127.255.255.9", 0)) as probe:
            address = "{}:{}".format(*probe.getsockname())
        targets = [urllib.parse.urlsplit(url).netloc for url in urls]
        job = {"job_name": "spanclock", "static_configs": [{"targets": targets}]}
        config = Path(folder, "prometheus.yml")
        config.write_text(json.dumps({"scrape_configs": [job | {"scrape_interval": "2s"}]}))
        with running(program, f"--config.file={config}", f"--storage.tsdb.path={folder}/data",
                     f"--web.listen-address={address}", "--log.level=warn"):
            yield address


def answer(address: str, query: str) -> list[dict[str, Any]]:
    """The series, once there are any."""
    url = f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': query})}"
    deadline = time.monotonic() + 90
    while time.monotonic() < deadline:
        try:
            if series := json.load(DIRECT.open(url, timeout=10))["data"]["result"]:
                return list(series)
        except urllib.error.HTTPError as error:
            expect(error.code == 503, f"Prometheus takes {query}: {error.read()!r}")
        except OSError:
            pass  # it has yet to listen
        time.sleep(0.1)
    raise SystemExit(f"FAILED: Prometheus has nothing for {query}")


def check_dashboard(address: str) -> None:
    """Each query must give series, with every label that its legend names."""
    dashboard = json.loads(DASHBOARD.read_text())
    choice = next(x["query"] for x in dashboard["templating"]["list"] if x["name"] == "cluster")
    [(metric, label)] = re.findall(r"^label_values\((\w+), (\w+)\)$", choice)
    cluster = answer(address, metric)[0]["metric"][label]
    targets = [target for panel in dashboard["panels"] for target in panel["targets"]]
    for target in targets:
        query = target["expr"]
        expect("$cluster" in query, f"{query} keeps to the chosen cluster")
        named = set(re.findall(r"{{(\w+)}}", target.get("legendFormat", "")))
        for series in answer(address, query.replace("$cluster", cluster)):
            expect(named == set(series["metric"]), f"the legend names the labels of {query}")
    print(f"the dashboard's {len(targets)} queries are sound")
