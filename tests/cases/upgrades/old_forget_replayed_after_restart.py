"""Right: without a key, replayed packets change nothing (S2, S3), and a silent host stays listed
until it returns or is forgotten (O22).
Trigger: the datagrams of a `hosts --forget` of 0.3.0 are sent again, after the servers have
restarted, and the host has come back and died again. The control leaves the replay out."""

import os
import socket
import subprocess
import sys
from time import sleep

from net import Net, until, verdict
from tap import capture

with Net([3], hosts=1, direct=True, remote=False, burst=1) as n:

    def listed(*flags: str) -> str:
        sleep(0.3)
        return str(n.cli("hosts", *flags).stdout)

    def let_die() -> None:
        until(lambda: "ha0" in listed("--all"), 10, "the host is never heard")
        n.kill(host)
        until(lambda: "silent" in listed(), 40, "the host is never listed as silent")
        sleep(4.5)  # until it is silent at each server

    (host,) = n.hosts
    n.argv[host] += ["--name", "ha0"]
    n.up(settle=0)
    let_die()
    old = [os.environ["LAST_RELEASE"] + "/build/bin/spanclock", "hosts", "--forget", "ha0"]
    packets = capture(lambda: subprocess.run([*old, "--config", str(n.D / "c/admin.toml")]))
    until(lambda: packets and "ha0" not in listed(), 5, "--forget did not work")
    n.kill(*n.servers)
    n.start(*n.servers, host)
    let_die()
    if "control" not in sys.argv:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            for data, to in packets:
                out.sendto(data, to)
    gone = "ha0" not in listed()
    verdict(gone, f"the dead host is {'gone from' if gone else 'still on'} the list")
