"""Right: the steerer sums up all hosts, so scraping only the servers is enough (O23), and a host
that refuses reads fires an alert (O24).
Trigger: of three sites, the link between the steerer's and the host's is cut. The third relays the
frames, and Prometheus reaches every server. The control has no cut. See prom.py for what it
needs."""
import json
import os
import sys
import time
import urllib.parse
import urllib.request

from lan import agent_on, machine, server_on, status
from sandbox import ROOT, now, sh, start

control = sys.argv[1:] == ["control"]
SITES = ["east", "west", "north"]
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def query(expression):
    url = f"http://127.0.0.1:9090/api/v1/query?query={urllib.parse.quote(expression)}"
    return [row["metric"] for row in json.load(DIRECT.open(url, timeout=5))["data"]["result"]]


lans = {n: (n - 1) // 3 for n in range(1, 10)}
for n, lan in lans.items():
    machine(n, lan)
flags = " ".join(f"--server s{n},{SITES[lan]},10.9.{lan}.{n}" for n, lan in lans.items())
sh(f"spanclock init --dir c --refuse-ms 10 {flags}")  # refused after 30 s, not 12 minutes
sh("sed -i 's/127.0.0.1:7342/0.0.0.0:7342/; $a reply_threads = 1' c/servers/*/server.toml")
for n in lans:
    server_on(n)
hosts = {}
for lan, site in enumerate(SITES):
    machine(20 + lan, lan)
    hosts[lan] = agent_on(20 + lan, site)
targets = [f"10.9.{lan}.{n}:7342" for n, lan in lans.items()]
with open("prometheus.yml", "w") as file:
    json.dump(
        {
            "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
            "rule_files": [f"{ROOT}/packaging/prometheus/alerts.yml"],
            "scrape_configs": [{"job_name": "s", "static_configs": [{"targets": targets}]}],
        },
        file,
    )
start(os.environ["PROMETHEUS"], "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb")
sh("spanclock found --config c/admin.toml")
time.sleep(35)  # until other sites' servers have forgotten each host's first search
if sh("spanclock status --check --config c/admin.toml").returncode:
    sys.exit(2)

near = lans[int(status()["steerer"][1:])]
far = (near + 1) % 3
for one, other in () if control else ((near, far), (far, near)):
    if sh(f"ip rule add from 10.9.{one}.0/25 to 10.9.{other}.0/25 blackhole").returncode:
        sys.exit(2)
time.sleep(10)
agent, clock = hosts[far]
agent.kill()
time.sleep(110)
if now(clock)[0] == 0 or len(query("up == 1")) < len(lans):
    sys.exit(2)
alerts = sorted({row["alertname"] for row in query("ALERTS")})
unknown = [row["host_site"] for row in query("spanclock_server_hosts_unknown == 1")]
print(
    f"110 s after the agent in {SITES[far]} died, {status()['steerer']} steers, and knows nothing"
    f" of the hosts of {unknown}; pending or firing: {alerts}"
)
sys.exit(0 if alerts else 1)
