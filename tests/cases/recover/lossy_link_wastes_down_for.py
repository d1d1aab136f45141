"""Right: after most servers restarted, a true `recover --down-for` narrows spans at once, in each
scope of every site that runs and is in reach (C76, C6). It would also be right to fail, and work
when repeated.
Trigger: all servers restart after 4 minutes, which pass here by advancing every clock alike. All
are back, and all hosts read. While the command runs, the link between the two sites loses 60% of
its packets. The command is then repeated on a sound network. Since losses are random, there are up
to eight such outages. The control has one, and loses no packet."""

import sys
import time

from net import Net, until, verdict

OUTAGE = 240
LOSS = 0 if "control" in sys.argv else int(next(iter(sys.argv[1:]), 600))  # per mille

with Net([3, 2], hosts=2, rtt_ms=12, remote=False, burst=0, drift=0.3) as net:
    net.up()
    net.finish()

    def widths() -> dict[str, float]:
        seen: dict[str, float] = {}
        for _ in range(25):
            for scope in ("cluster", "site"):
                for site, width in net.widths(scope).items():
                    seen[f"{site}:{scope}"] = min(seen.get(f"{site}:{scope}", width), width)
            time.sleep(0.02)
        return seen

    def vouch() -> int:
        down_for = OUTAGE + int(time.monotonic() - stopped) - 1
        return net.admin("recover", "--yes", "--down-for", f"{down_for}s", t=15)

    for outage in range(1, 9 if LOSS else 2):
        net.kill(*net.core, *net.hosts)
        stopped = time.monotonic()
        for name in [*net.core, *net.hosts]:
            net.jump(name, *3 * [OUTAGE * 10**9])
        net.start(*net.core, *net.hosts)
        until(net.whole, 20, "the servers don't come back")
        time.sleep(3)
        until(lambda: net.admin("steer", "transfer", "a1") == 0, 10, "a1 doesn't steer")
        time.sleep(1)
        before = widths()
        net.link(["a1", "a2", "a3"], ["b1", "b2"], 2, LOSS)
        first = vouch()
        net.heal()
        time.sleep(1)
        second = vouch()
        time.sleep(3 if max(widths().values()) >= 10 else 0)
        after = widths()
        print(f"outage {outage}: recover exits {first}, {second}; {before} -> {after}", flush=True)
        if max(after.values()) >= 10:
            break
    verdict(max(after.values()) >= 10, f"the widest is left at {max(after.values())} ms")
