"""Right: "No server answers a scrape" doesn't fire while every scraped server answers.
Trigger: the same machines are given a new cluster from `init`, as after a trial. The control keeps
the cluster."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

then = "a" if "control" in sys.argv else "b"
members = 'spanclock_server_members{instance="s1",cluster_id="%s"}'
series = {members % "a": "3x10 stale", members % then: "_x11 3x150"}
if then == "a":
    series = {members % "a": "3x150"}
series['up{instance="s1"}'] = "1x150"
test = {
    "rule_files": [str(Path("packaging/prometheus/alerts.yml").resolve())],
    "tests": [
        {
            "interval": "1m",
            "input_series": [{"series": s, "values": v} for s, v in series.items()],
            "alert_rule_test": [{"eval_time": "2h", "alertname": "SpanclockNoServers"}],
        }
    ],
}
with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
    json.dump(test, file)
    file.flush()
    words = [os.environ["PROMTOOL"], "test", "rules", file.name]
    done = subprocess.run(words, capture_output=True, text=True)
fires = "No server answers" in done.stdout + done.stderr
print("two hours later the alert", "still fires" if fires else "is quiet")
sys.exit(1 if fires else 2 if done.returncode else 0)
