"""Right: with every server scraped and alerts.yml loaded, as docs/monitoring.md says, dead hosts
raise SpanclockHostsInTrouble (O24).
Trigger: Prometheus's default scrape interval, 1 minute. The control scrapes every 15 s. The
steerer's real metrics are replayed for an hour by promtool ($PROMTOOL, or on the PATH), at six
offsets between scrape and evaluation. See prom.py for what else it needs."""
import json
import os
import re
import shutil
import subprocess
import sys

from prom import DIRECT, Path, Watched, until
from world import verdict

every = 15 if sys.argv[1:] == ["control"] else 60
promtool = shutil.which(os.environ.get("PROMTOOL", "promtool")) or sys.exit(2)
S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3", "h4"]
with Watched() as w:
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    for h in H:
        w.host(h, "east")
    w.healthy()
    until(
        lambda: len(json.loads(w.admin("hosts", "--all", "--json").stdout)["hosts"]) == 4,
        10,
        "hosts aren't listed",
    )
    w.kill(*H[1:])

    def scrape():
        text = "".join(
            DIRECT.open(f"http://{w.http(s)}/metrics", timeout=3).read().decode() for s in S
        )
        return re.search(r'trouble="silent"\} 3', text) and [
            line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#")
        ]

    samples = until(scrape, 40, "the hosts aren't reported silent")

    def fires(offset, evaluation):
        series = [
            {
                "series": name,
                "values": " ".join(
                    value if t % every == offset % every else "_" for t in range(0, 3600, 5)
                ),
            }
            for name, value in samples
        ]
        test = {
            "rule_files": [str(Path("packaging/prometheus/alerts.yml").resolve())],
            "evaluation_interval": f"{evaluation}s",
            "tests": [
                {
                    "interval": "5s",
                    "input_series": series,
                    "promql_expr_test": [
                        {
                            "expr": (
                                'count(count_over_time(ALERTS{alertstate="firing"}[1h])) or'
                                " vector(0)"
                            ),
                            "eval_time": "59m",
                            "exp_samples": [{"labels": "", "value": 0}],
                        }
                    ],
                }
            ],
        }
        (w.dir / "test.yml").write_text(json.dumps(test))
        done = subprocess.run(
            [promtool, "test", "rules", w.dir / "test.yml"], capture_output=True, text=True
        )
        if done.returncode and "got:" not in done.stdout + done.stderr:
            print(done.stdout, done.stderr)
            sys.exit(2)
        return done.returncode != 0

    silent = {
        evaluation: sum(not fires(offset, evaluation) for offset in range(5, 60, 10))
        for evaluation in (60, 15)
    }
    verdict(
        any(silent.values()),
        (
            f"with 3 of 4 hosts dead for an hour and scrapes every {every} s, no alert at all fires"
            f" at {silent[60]} of 6 offsets with the default evaluation every minute, and at"
            f" {silent[15]} of 6 with one every 15 s"
        ),
    )
