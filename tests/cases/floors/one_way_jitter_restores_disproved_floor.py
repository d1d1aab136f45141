"""Right: a host whose round trip has disproved a floor drops it until it is lowered, unless the
next exchanges show that its own clocks lost the time (docs/guarantees.md, docs/configuration.md).
So its reads stay in order from then on (B1, C15).

Trigger: hosts are 20 ms each way from three servers, behind a floor of 19 ms. The way back falls
to 17.5 ms, and only the way out has up to 8 ms of jitter, as on a busy uplink. So one round trip in
sixteen beats the floor. Where the machine's own delays eat that margin, the way back falls further,
until half of the hosts have seen a beat. No clock misbehaves. The control has no jitter.
"""

import sys
import time

from net import MS, Net, until, verdict

FLOOR = ["--floor", "a,b,19"]
DISPROOF = "jumped by about -19000000 ns"  # as the agent logs it
with Net([3, 0], hosts=[1, 48], rtt_ms=40, flags=FLOOR, remote=False, burst=0, drift=0) as net:
    net.up()
    net.finish()
    near, *far = net.hosts
    until(lambda: all(net.width(host) < 5 for host in far), 10, "the floor is not in use")
    net.link(far, net.core, 1, 0 if "control" in sys.argv else 8000, both=False)
    back_us = 17500
    net.link(net.core, far, 0, back_us, both=False)
    dropped: set[str] = set()
    restored: set[str] = set()
    gaps: dict[str, float] = {}
    end = time.monotonic() + 20
    while time.monotonic() < end:
        if len(dropped) < len(far) / 2 and back_us > 15500 and time.monotonic() > end - 17:
            back_us -= 250
            net.link(net.core, far, 0, back_us, both=False)
            end = time.monotonic() + 20
        for host in far:
            earlier, later = net.now(host), net.now(near)
            if not earlier or not later:
                continue
            width = (earlier[1] - earlier[0]) / 2 / MS
            # With no floor, a span is half of a round trip wide. So is one that comes from a
            # single exchange whose wait in the server hid a beat, but that disproves nothing.
            if width > 15:
                if host not in dropped and DISPROOF in (net.D / f"{host}.log").read_text():
                    dropped.add(host)
            elif host in dropped and width < 10:
                restored.add(host)
                if earlier[0] > later[1]:
                    gaps[host] = max(gaps.get(host, 0), (earlier[0] - later[1]) / MS)
        time.sleep(0.01)
    if len(dropped) < len(far) / 2:
        print("could not set the scene: the floor was not disproved")
        sys.exit(2)
    verdict(
        gaps,
        f"of {len(dropped)} hosts that dropped the floor, {len(restored)} used it again, and"
        f" {len(gaps)} then read out of order, by up to {max(gaps.values(), default=0):.1f} ms",
    )
