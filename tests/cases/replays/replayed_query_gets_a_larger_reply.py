"""Right: a replayed request gets no more bytes back than it had (docs/security.md), and the last
release's commands still work.
Trigger: the datagrams of `status` and `hosts` are sent again from another address. In the control
their MACs are spoilt first."""

import socket
import os
import subprocess
import sys

from net import Net, until, verdict
from tap import ADMIN_REQUEST, FLEET_REQUEST, capture


def reply_size(request: bytes, to: tuple[str, int]) -> int:
    size = 0
    with socket.socket(type=socket.SOCK_DGRAM) as other:
        other.bind(("127.0.0.9", 0))
        other.settimeout(0.1)
        other.sendto(request[:-1] if "control" in sys.argv else request, to)
        try:
            while True:
                size += len(other.recv(2000))
        except TimeoutError:
            return size


with Net([3], hosts=3, direct=True, remote=False, burst=1) as net:
    net.up()
    requests = capture(
        lambda: (net.cli("status"), net.cli("hosts", "--all")), (ADMIN_REQUEST, FLEET_REQUEST)
    )
    until(lambda: len({request[1] for request, _ in requests}) == 2, 1, "no requests were seen")
    gain = max(reply_size(request, to) / len(request) for request, to in requests)
    old = [os.environ["LAST_RELEASE"] + "/build/bin/spanclock", "hosts", "--all", "--config"]
    listed = subprocess.run([*old, net.D / "c/admin.toml"], capture_output=True, text=True).stdout
    verdict(
        gain > 1 or listed.count("\n") < 4,
        f"{listed}replays got up to {gain:.1f} times their size",
    )
