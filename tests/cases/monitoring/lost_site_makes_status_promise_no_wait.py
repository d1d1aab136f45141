"""Right: `status` gives the least half-width that the links allow, and the commit wait "while
nothing fails", usually within 10% (docs/deployment.md). A lost site makes no link shorter.
Trigger: Chicago, 16 ms from two sites that are 1 ms apart, loses power for 60 s. Those two sites'
oscillators differ by 100 ppm, and all are within their bound. In the control Chicago runs on."""

import json
import re
import sys
import time

from net import Net, until, verdict
from verdicts import require_soundness

with Net([3, 3, 3], hosts=0, rtt_ms=16, remote=False, drift=0) as net:
    net.delay["a", "b"] = net.delay["b", "a"] = 500
    net.heal()
    for name in net.core:
        net.rate(name, {"a": 50, "b": -50, "c": 0}[name[0]])
    net.start(*net.core)
    net.admin("found", t=15)
    until(net.whole, 30, "no healthy cluster")
    time.sleep(5)

    def figures():
        links = until(
            lambda: json.loads(net.cli("status", "--json").stdout or "{}").get("links"),
            10,
            "no status",
        )
        far = [link["least_half_width_ns"] / 1e6 for link in links if "c" in link["between"]]
        lines = re.findall(r"(?m)^(?:geography|commit wait) .*", net.cli("status").stdout)
        return min(far, default=float("inf")), lines

    before, _ = figures()
    if sys.argv[1:] != ["control"]:
        net.off("c1", "c2", "c3")
    time.sleep(60)
    after, lines = figures()
    print(*lines, sep="\n")
    require_soundness()
    verdict(
        after < 3.6,
        f"a round trip of 16 ms with no floor allows 4 ms; `status` said {before:.2f} ms at first,"
        f" and {after:.2f} ms a minute later",
    )
