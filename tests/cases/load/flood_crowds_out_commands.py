"""Right: someone with no key can't make a sound server look silent to commands (docs/security.md).
Trigger: one server's control port is flooded with datagrams that name the cluster, whose id any
host can show. In the control they name another."""

import json
import socket
import subprocess
import sys

from net import Net, until, verdict
from tap import ADMIN_REQUEST, capture

UDP_SEGMENT = 103  # the kernel cuts each write into datagrams of this size
FLOOD = "import os, sys\nwhile True: os.write(1, bytes.fromhex(sys.argv[1]) * 60)"


def answering(net: Net) -> int:
    members = json.loads(net.cli("status", "--json").stdout or "{}").get("members", [])
    return sum(member["state"] != "unreachable" for member in members)


def overflows() -> int:
    rows = [line.split() for line in open("/proc/net/snmp") if line.startswith("Udp:")]
    return int(dict(zip(*rows))["RcvbufErrors"])


with Net([3], hosts=1, direct=True, remote=False, burst=1) as net:
    net.up()
    request, _ = capture(lambda: net.cli("status"), (ADMIN_REQUEST,)).pop()
    junk = request[: 2 if "control" in sys.argv else 10].ljust(50, b"\0")
    out = socket.socket(type=socket.SOCK_DGRAM)
    out.setsockopt(socket.SOL_UDP, UDP_SEGMENT, len(junk))
    out.connect((f"10.1.0.{net.num['a2']}", 7341))
    net.procs["flood"] = subprocess.Popen([sys.executable, "-c", FLOOD, junk.hex()], stdout=out)
    until(overflows, 10, "the flood fills no queue")
    missed = sum(answering(net) < 3 for _ in range(15))
    verdict(False, f"{missed} of 15 runs of `status` took a server for silent", late=missed > 1)
