"""Right: an agent, a remote read and a command whose one seed is a load balancer find the cluster
while two of three servers run.
Trigger: the balancer gives each one's first three flows to the dead server. In the control it
gives all to one that runs."""

import re
import sys
from pathlib import Path

from lan import agent_on, cluster, machine, on, sh
from sandbox import ready

control = sys.argv[1:] == ["control"]
servers = cluster(3)
machine(4)
machine(5, 1)
if not ready(agent_on(4)[1]):
    sys.exit(2)
for name, path in {"agent": "c/hosts/east/agent.toml", "admin": "c/admin.toml"}.items():
    text = re.sub(r"seeds = \[[^]]*\]", 'seeds = ["10.9.9.9"]', Path(path).read_text())
    Path(path).with_name("agent.toml" if name == "agent" else "balanced.toml").write_text(text)


def balance() -> None:
    """Counts the flows from 0 again."""
    Path("rules").write_text(
        "flush ruleset\ntable ip balancer {\nchain in {\ntype nat hook prerouting priority -100\n"
        f"ip daddr 10.9.9.9 numgen inc mod 1000 < {0 if control else 3} dnat to 10.9.0.1\n"
        "ip daddr 10.9.9.9 dnat to 10.9.0.2\n}\n}\n"
    )
    if sh("nft -f rules").returncode:
        sys.exit(2)


def command(words: str) -> bool:
    return bool(sh(f"{on(5)} spanclock {words} --timeout 10").returncode == 0)


found = {}
servers[1].kill()
balance()
found["a command"] = command("status --config c/balanced.toml")
balance()
found["a remote read"] = command("now --remote --config c/hosts/east/agent.toml")
balance()
found["an agent"] = ready(agent_on(5)[1], 30)
print(f"who found the cluster: {found}")
sys.exit(0 if all(found.values()) else 1)
