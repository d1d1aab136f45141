"""docs/guarantees.md: restarts may cost time, and "once faults end, the cluster comes back by
itself"; docs/runbook.md: servers may go by names.
Right: when the servers' names gain IPv6 addresses beside the IPv4 ones on the roster, a server that
restarts rejoins, and after all have restarted an IPv4 host still syncs. `control` adds no IPv6
addresses."""

import sys
import time

from lan import agent_on, machine, on, server_on, status
from sandbox import now, ready, sh
from verdicts import verdict

for n in (1, 2, 3, 9):
    machine(n)
open("hosts", "w").write(
    "127.0.0.1 localhost\n" + "".join(f"10.9.0.{n} s{n}.example\n" for n in (1, 2, 3))
)
assert sh("mount --bind hosts /etc/hosts").returncode == 0
assert (
    sh(
        "spanclock init --dir c " + " ".join(f"--server s{n},east,s{n}.example" for n in (1, 2, 3))
    ).returncode
    == 0
)
servers = {n: server_on(n) for n in (1, 2, 3)}
_, clock = agent_on(9)
assert ready(clock)
if "control" not in sys.argv:
    for n in servers:
        if sh(f"{on(n)} ip -6 addr add 2001:db8::{n}/64 dev eth0 nodad").returncode:
            print("could not set the scene: no IPv6")
            sys.exit(2)
        print(f"2001:db8::{n} s{n}.example", file=open("hosts", "a"), flush=True)


def restart(n):
    servers[n].terminate(), servers[n].wait()
    servers[n] = server_on(n)


restart(1)
time.sleep(10)
state = next((m["state"] for m in status().get("members", []) if m["name"] == "s1"), "unknown")
restart(2), time.sleep(2), restart(3)
time.sleep(25)
error, low, high = now(clock)
width = (high - low) / 2e6
verdict(
    state not in ("following", "steering") or error != 0,
    f"10 s after its restart s1 is {state}; 25 s after the others', the host's half-width is"
    f" {width:.2f} ms",
    late=width >= 5,
)
