"""Right: without a key, replayed packets change nothing (S2, S3; docs/security.md), and a silent
host stays listed until it returns or is forgotten (O22). Trigger: the datagrams of an earlier
`spanclock hosts --forget h1` are sent again, after h1 has come back and died a second time.
Argument `control` leaves the replay out."""
import json
import socket
from time import sleep

from net import Net, sys, until, verdict
from tap import capture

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

    sleep(4)
    n.kill("ha1")
    until(
        lambda: sleep(0.5) or listed().get("ha1") == "silent", 40, "ha1 is never listed as silent"
    )
    packets = capture(lambda: n.cli("hosts", "--forget", "ha1"))
    until(lambda: packets and not listed(), 5, "--forget did not work")
    n.start("ha1")
    sleep(8)
    n.kill("ha1")
    until(
        lambda: sleep(0.5) or listed().get("ha1") == "silent",
        40,
        "ha1 is not listed after its second death",
    )
    sleep(5)
    before = check()
    if "control" not in sys.argv:
        out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        for data, to in packets:
            out.sendto(data, to)
            sleep(0.002)
    sleep(2)
    after = listed()
    verdict(
        "ha1" not in after,
        (
            f"dead host ha1 is {after.get('ha1', 'GONE from the list')}; `status --check` exited"
            f" {before} before and {check()} after"
        ),
    )
