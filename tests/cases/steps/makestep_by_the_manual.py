"""Right: the steps of docs/clocks.md, "Stepping every machine", keep the era, and reads in order.

Trigger: under load, each machine has a server and an agent, and is stepped forward by 2 s in its
turn. That is done twice over. SHAPE may give other sites than one of three, such as `2,2`. The
control takes no step.
"""

import os
import sys
import time

import net


def passes(w: net.Net) -> bool:
    return bool(w.cli("status", "--check").returncode == 0)


faults = []
shape = [int(count) for count in os.environ.get("SHAPE", "3").split(",")]
with net.Net(shape, hosts=shape, remote=False, drift=0.3, seed=os.getpid()) as w:
    for server in w.core:
        w.argv["h" + server][-1] = f"{w.M}/clocks#{w.num[server]}"
    w.up()
    era = w.status()["era"]
    net.until(lambda: passes(w), 20, "the check does not pass at first")
    for server in w.core * 2:
        if "control" not in sys.argv:
            w.jump(server, wall=2000 * net.MS)
        time.sleep(1)
        if not net.until(lambda: passes(w), 20):
            faults.append(f"the check fails after {server}'s step")
            break
    if not net.until(lambda: max(w.widths().values()) < 5, 10) or w.status()["era"] != era:
        faults.append(f"hosts are at {w.widths()} ms, in era {w.status()['era']}")
    if disordered := w.finish()["order"]:
        faults.append(f"{disordered} reads are out of order")
net.verdict(faults, "; ".join(faults) or "every step kept the era, and no read was out of order")
