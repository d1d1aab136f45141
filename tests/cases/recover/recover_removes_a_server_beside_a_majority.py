"""Right: `recover` removes the silent servers only if those that answer are no majority (O11), and
says so before it asks. So with 2 of the 3 members that `status` lists, it either keeps the third or
warns first.
Trigger: site b is lost while `member remove b1` is on its way to it. In the control the removal has
ended before."""

import json
import sys
import threading
from time import sleep

from net import Net, until, verdict


def listed(net: Net) -> list[str]:
    members = json.loads(net.cli("status", "--json").stdout)["members"]
    return sorted(member["name"] for member in members if member["state"] != "removed")


control = sys.argv[1:] == ["control"]
flags = ["--expected-half-width", "cluster,120"]
with Net([2, 2], hosts=[3, 0], rtt_ms=300, remote=False, burst=1, flags=flags) as n:
    n.up()
    if n.status()["steerer"] != "a1":
        n.cli("steer", "transfer", "a1", t=10)
    until(lambda: n.status().get("steerer") == "a1", 10, "a1 does not steer")
    (removal := threading.Thread(target=n.member, args=("remove", "b1", 6))).start()
    until(lambda: "removing" in (n.D / "a1.log").read_text(), 10, "the removal does not begin")
    if control:
        removal.join()
    n.kill("b1", "b2")
    removal.join()
    sleep(3)
    before = listed(n)
    asked = n.cli("recover", t=15)
    done = n.cli("recover", "--yes", t=15)
    after = listed(n)
print("`recover` asks:", asked.stdout, asked.stderr, "\nand with --yes:", done.stdout, sep="\n")
warned = "will be removed" in asked.stdout + asked.stderr
verdict(
    done.returncode or ("b2" not in after and not warned),
    f"members {before} became {after}; `recover` {'warned' if warned else 'did not warn'} of a"
    f" removal, and exited {done.returncode}",
)
