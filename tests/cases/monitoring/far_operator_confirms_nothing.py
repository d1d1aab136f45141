"""Right: one reachable server is enough for a command, and a change that a majority has saved exits
0 (O5, O8). The manual allows round trips of up to 1 s at the default `takeover_ms`.
Trigger: the operator's round trip to the servers is 600 ms, as over a satellite, and nothing fails.
In the control it is 300 ms."""
import sys

from net import Net, verdict

ROUND_TRIP_MS = 300 if sys.argv[1:] == ["control"] else 600

with Net([4], hosts=1, burst=1, remote=False) as w:
    w.up(settle=0)
    w.link(["admin"], None, 0, ROUND_TRIP_MS * 500)
    if w.admin("status", t=10):
        print("could not set the scene:", w.said)
        sys.exit(2)
    change = w.admin("settings", "set", "--anchors-per-site", 4, t=15)
    print(f"`settings set` exits {change}: {w.said[:200]}")
    w.off("a3", "a4")
    recover = w.admin("recover", "--yes", t=20)
    verdict(change or recover, f"`recover` exits {recover}: {w.said[-200:]}")
