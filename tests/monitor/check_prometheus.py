#!/usr/bin/env python3
"""Checks the alert rules, and a live cluster's metrics, with promtool. Checks the dashboard with
the Prometheus in promtool's folder.

Usage: check_prometheus.py PROMTOOL PROGRAMS_FOLDER
"""

import contextlib
import re
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from dashboard import DIRECT, check_dashboard, prometheus
from live import expect, local_cluster

ROOT = Path(__file__).resolve().parents[2]
RULES = ROOT / "packaging" / "prometheus"


def scrape(url: str, wanted: str = "spanclock_server_half_width_seconds") -> str:
    """The metrics of a server, once they hold `wanted`."""
    for _ in range(300):
        try:
            text: str = DIRECT.open(url + "metrics", timeout=10).read().decode()
            if wanted in text:
                return text
        except OSError:
            pass
        time.sleep(0.1)
    raise SystemExit(f"FAILED: {url} lacks {wanted}")


def main(promtool: str, programs: str) -> None:
    subprocess.run([promtool, "check", "rules", RULES / "alerts.yml"], check=True)
    subprocess.run([promtool, "test", "rules", RULES / "alerts_test.yml"], check=True)
    with contextlib.ExitStack() as stack:
        cluster, joiner = stack.enter_context(local_cluster(Path(programs).resolve()))
        urls = [server["status_page"] for server in cluster.manifest["servers"]]
        urls.append(f"http://{tomllib.loads(joiner.read_text())['http']}/")
        address = stack.enter_context(prometheus(Path(promtool).with_name("prometheus"), urls))
        texts = [scrape(url) for url in urls]
        steerer = cluster.admin("status")["steerer"]
        steering = next(s for s in cluster.manifest["servers"] if s["name"] == steerer)
        texts.append(scrape(steering["status_page"], 'quantile="0.99"'))
        page = cluster.manifest["hosts"][0]["page"]
        texts += [cluster.run("metrics", "--page", path) for path in (page, page + ".missing")]
        texts.append(scrape(urls[0], "scope_steered{"))
        with cluster.with_reference():
            texts += [scrape(urls[0], "utc_offset_seconds"), cluster.run("metrics", "--page", page)]
        check_dashboard(address)
    for text in texts:
        subprocess.run([promtool, "check", "metrics"], input=text, text=True, check=True)

    exported = set(re.findall(r"^spanclock_\w+", "".join(texts), re.MULTILINE))
    rules = (RULES / "alerts.yml").read_text()
    unknown = set(re.findall(r"spanclock_\w+", rules)) - exported
    expect(not unknown, f"the rules use only exported metrics, not {unknown}")
    for alert in re.findall(r"alert: (\w+)", rules):
        expect(alert in (RULES / "alerts_test.yml").read_text(), f"{alert} has a test")
    print(f"{len(exported)} metrics and their rules are sound")


if __name__ == "__main__":
    main(*sys.argv[1:])
