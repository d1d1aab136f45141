"""Right: a host that reaches two working servers stays under 5 ms, whoever else is cut off (B2,
C7).
Trigger: a router dies that has the servers' two next hops toward 1,000 other hosts. Those hosts'
requests still arrive, by another router. The watched hosts are on the servers' own LAN, and no link
of theirs has a fault. In the control the router drops the same packets, but still answers ARP."""

import sys
import time

from sandbox import handle, ready, sh, start
from lan import agent_on, cluster, machine, on, watch
from unsent import judge

ROUTER, OTHERS = 251, 1000

servers = cluster(3)
for n, lan in [*((n, 0) for n in range(10, 18)), (21, 1), (22, 2), (ROUTER, 0)]:
    machine(n, lan)
sh(f"{on(ROUTER)} ip addr add 10.9.0.252/24 dev eth0")
for setting in ["ip_forward=1", "conf.all.send_redirects=0", "conf.eth0.send_redirects=0"]:
    sh(f"{on(ROUTER)} sysctl -w net.ipv4.{setting}")
for n in servers:
    for lan in (1, 2):
        sh(f"{on(n)} ip route add 10.9.{lan}.0/24 via 10.9.0.25{lan}")
clocks = [agent_on(n)[1] for n in range(10, 18)]
is_up = all(map(ready, clocks))
for k in range(OTHERS):
    flags = f"--config c/hosts/east/agent.toml --name r{k} --page /run/t/r{k}"
    start(*f"{on(21 + k % 2)} spanclock-agent {flags}".split(), log="others.log")
if not is_up or not ready(handle(f"/run/t/r{OTHERS - 1}")) or max(watch(clocks, 3)[0]) > 3:
    print("could not set the scene")
    sys.exit(2)

if sys.argv[1:] == ["control"]:
    sh(f"{on(ROUTER)} sysctl -w net.ipv4.ip_forward=0")
else:
    sh(f"ip link set port{ROUTER} down")
for n in servers:  # as their kernels would, each within a minute
    sh(f"{on(n)} ip neigh flush to 10.9.0.248/29")
    time.sleep(1)
judge(clocks, servers, 45)
