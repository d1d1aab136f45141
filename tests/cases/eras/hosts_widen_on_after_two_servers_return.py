"""Right: after most of a scope's voters restart, the excess of width "is at most the drift over the
outage", and "then falls by 0.05 ms a second or more" (docs/guarantees.md, exception 2; C7, N13).
Trigger: the servers of two sites of two are killed, and started 40 s later. In each site one
oscillator runs 95 ppm fast and one 95 ppm slow. In the control all run fast."""

import sys
from time import sleep

from net import Net, raw, until, verdict
from verdicts import require_soundness

control = sys.argv[1:] == ["control"]
with Net([2, 2], hosts=2, remote=False) as n:
    for server in n.core:
        n.rate(server, 95 if control or server[1] == "1" else -95)
    n.up()
    scopes = ["cluster", "site"]

    def look():
        return {k: max(n.widths(k).values()) for k in scopes}

    usual, began = look(), raw()
    n.kill(*n.core)
    sleep(40)
    n.start(*n.core)
    until(n.whole, 10, "the servers do not come back")
    drift = (raw() - began) / 1e9 * 0.35
    sleep(3)
    first, seen = look(), []
    for _ in range(30):
        sleep(1)
        seen.append(look())
    for k in scopes:
        print(f"{k}: hosts {first[k]} ms 3 s after, then {[x[k] for x in seen[4::5]]} every 5 s")
    over = max(x[k] - usual[k] - drift for x in seen for k in scopes)
    fell = min(first[k] - seen[-1][k] for k in scopes)
    require_soundness()
    verdict(
        False,
        f"the outage's drift was {drift:.1f} ms, and hosts passed it by {over:.1f} ms;"
        f" in 30 s they narrowed by {fell:.1f} ms, where 1.5 are promised",
        late=over > 1 or fell < 1,
    )
