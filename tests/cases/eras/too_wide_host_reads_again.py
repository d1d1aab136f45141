"""Right: a host that is too wide to read in every scope counts as rebooted (docs/runbook.md, and
the question that `recover` asks), so it gives no span of the old era afterwards (B1, C4).

Trigger: one host's agent is stopped. A bad NTP source steps every wall clock an hour ahead, which
ends the era. `spanclock now` fails on every host, in each scope, and as too wide where an agent
runs. So the operator runs `recover --no-host-survived`. NTP then steps the wall clocks back by
exactly as much. The control has no step back.
"""

import subprocess
import sys
import time

import net

HOUR = 3600 * 10**9


def too_wide(w, host, scope):
    page = w.M / f"{host}.page"
    words = [net.B + "spanclock", "now", "--page", page, "--scope", scope]
    done = subprocess.run(words, capture_output=True, text=True)
    return done.returncode != 0 and (host == "ha3" or "wide" in done.stdout + done.stderr)


with net.Net([3], hosts=3, remote=False, burst=0, direct=True) as w:
    w.up()
    w.finish()
    w.kill("ha3")
    for node in w.servers + w.hosts:
        w.jump(node, wall=HOUR)
    net.until(lambda: "no-host-survived" in str(w.status().get("waits")), 20, "no call for it")
    net.until(
        lambda: all(too_wide(w, host, scope) for host in w.hosts for scope in ("cluster", "site")),
        5,
        "some host is not too wide",
    )
    net.until(lambda: w.admin("recover", "--no-host-survived", "--yes", t=20) == 0, 30, "recover")
    net.until(lambda: w.now("ha1"), 10, "no new era")
    if "control" not in sys.argv:
        for node in w.servers + w.hosts:
            w.jump(node, wall=-HOUR)
    time.sleep(1)
    first = net.until(lambda: w.now("ha1"), 5, "no read in the new era")
    second = w.now("ha3")
    gap = (first[0] - second[1]) / 1e9 if second else 0
    net.verdict(
        gap > 0,
        f"the host that was too wide read {gap:.0f} s out of order" if second else "it refuses",
    )
