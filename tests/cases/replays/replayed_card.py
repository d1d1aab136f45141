"""Right: any packet may be late, repeated or replayed without harm (S2, docs/internals/formats.md),
and only clones show as `duplicate` (O22). Trigger: ONE request of a host, from before its agent
restarted, reaches a server 10 s late (as a copy). The healthy host is then a `duplicate` for good,
and `status --check` fails. `control` leaves the copy out."""
import json
import signal
import socket
from time import sleep

from net import Net, sys, until, verdict

with Net([3], hosts=3, direct=True, remote=False, burst=1) as n:
    for h in n.hosts:
        n.argv[h] += ["--name", h]
    n.up()

    def listed():
        return {
            h["name"]: h["state"]
            for h in json.loads(n.cli("hosts", "--json").stdout or '{"hosts":[]}')["hosts"]
        }

    def check():
        return n.cli("status", "--check").returncode

    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
    tap.bind(("lo", 0))
    tap.settimeout(10)
    # a request with ha1's card
    while not ((p := tap.recv(2048))[9] == 17 and p[29:30] == b"\1" and b"\3\0ha1" in p):
        pass
    tap.close()
    n.kill("ha1", how=signal.SIGTERM)
    n.start("ha1")
    sleep(10)
    until(lambda: check() == 0, 10, "not healthy after the agent's restart")
    if "control" not in sys.argv:
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM).sendto(
            p[28:], (socket.inet_ntoa(p[16:20]), p[22] << 8 | p[23])
        )
    sleep(45)
    after = listed()
    verdict(bool(after), f"45 s later: hosts in trouble {after}; `status --check` exits {check()}")
