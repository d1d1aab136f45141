"""`recover --down-for` after a restart of all servers, while two sites lose packets."""

import sys
import time

from net import Net, until, verdict

OUTAGE = 240


def play(per_mille: int, outages: int, limit_ms: float) -> None:
    """A first argument gives another loss. The control has one outage, and no loss."""
    loss = 0 if "control" in sys.argv else int(next(iter(sys.argv[1:]), per_mille))
    with Net([3, 2], hosts=2, rtt_ms=12, remote=False, burst=0, drift=0.3) as net:
        net.up()
        net.finish()

        def widths() -> dict[str, float]:
            seen: dict[str, float] = {}
            for _ in range(25):
                for scope in ("cluster", "site"):
                    for site, width in net.widths(scope).items():
                        key = f"{site}:{scope}"
                        seen[key] = min(seen.get(key, width), width)
                time.sleep(0.02)
            return seen

        def vouch() -> int:
            down_for = OUTAGE + int(time.monotonic() - stopped) - 1
            return net.admin("recover", "--yes", "--down-for", f"{down_for}s", t=15)

        for outage in range(1, outages + 1 if loss else 2):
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
            net.link(["a1", "a2", "a3"], ["b1", "b2"], 2, loss)
            first = vouch()
            net.heal()
            time.sleep(1)
            second = vouch()
            time.sleep(3 if max(widths().values()) >= limit_ms else 0)
            after = widths()
            said = f"outage {outage}: recover exits {first}, {second}; {before} -> {after}"
            print(said, flush=True)
            if max(after.values()) >= limit_ms:
                break
        widest = max(after.values())
        verdict(False, f"the widest is left at {widest} ms", late=widest >= limit_ms)
