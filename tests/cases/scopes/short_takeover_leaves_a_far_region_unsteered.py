"""Right: a scope is steered again within 3 s once its voters reach each other (C7), and "an
election waits for a far voter" (C90). `takeover_ms` may be 20, and needs raising only "if round
trips can pass 1 s" (docs/configuration.md).
Trigger: `takeover_ms` is 20 in a region whose two sites are 200 ms apart, and all servers pause for
a second, up to five times. The cluster's and the sites' scopes come back at once. The control keeps
the default of 250."""

import signal
import sys
from time import sleep

from net import Net, until, verdict
from verdicts import require_soundness

control = sys.argv[1:] == ["control"]
with Net(
    [3, 3, 1],
    hosts=[1, 1, 0],
    rtt_ms=200,
    remote=False,
    burst=1,
    unmask=False,
    flags=["--region", "r1,a,b"],
) as n:
    n.up()
    setting = ("settings", "set", "--takeover-ms", 250 if control else 20)
    until(lambda: n.admin(*setting) == 0, 30, "the setting is not confirmed")

    def terms():
        return sum((n.D / f"{x}.log").read_text().count("steers its region") for x in n.core)

    def width(scope):
        return max(n.widths(scope).values())

    rounds = []
    while len(rounds) < 5 and not any(r[0] > 1.5 for r in rounds):
        sleep(1)
        before = terms()
        n.sig(signal.SIGSTOP, *n.core)
        sleep(1)
        n.sig(signal.SIGCONT, *n.core)
        sleep(3)
        region, cluster = width("r1"), width("cluster")
        sleep(7)
        # With no frame, a span gains 2.4 ms in that time.
        rounds.append(
            (round(width("r1") - region, 2), round(width("cluster") - cluster, 2), terms() - before)
        )
grew, other, count = max(rounds)
require_soundness()
verdict(
    grew > 1.5,
    f"from 3 to 10 s after pause {rounds.index(max(rounds)) + 1}, the region's half-width"
    f" grew by {grew} ms and the cluster's by {other}; the region had {count} steerers",
)
