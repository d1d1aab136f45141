"""Right: a running host that reaches two working servers reads within the limit after 3 s (C7).
Trigger: the servers of ten sites of thirteen die, and the other three keep a majority. Each host of
a dead site has working servers among its seeds. `control` kills only four sites."""

import sys
import time

from verdicts import require_soundness
from world import MS, World, disorder, verdict

SMALL, LARGE = [f"s{n}" for n in range(10)], ["t0", "t1", "t2"]
sites = {f"{site}-{n}": site for site in SMALL + LARGE for n in range(2 if site in SMALL else 7)}
hosts = [f"h{n}" for n in range(30)]

with World() as w:
    w.init(sites)
    w.start(*sites)
    for host in hosts:
        w.host(host, "s0")
    w.healthy()
    time.sleep(5)
    dead = SMALL[:4] if "control" in sys.argv else SMALL
    w.kill(*(name for name, site in sites.items() if site in dead))
    time.sleep(25)
    spans = [w.now(host) for host in hosts]
    widths = [(span[1] - span[0]) / 2 / MS if span else float("inf") for span in spans]
    wide = [host for host, width in zip(hosts, widths) if width > 5]
    if wide:
        print(w.cli("why", "--page", w.shm / f"{wide[0]}.page").stdout)
    require_soundness()
    verdict(
        disorder(w.reads)[0] > 0,
        f"25 s later, {len(wide)} of {len(hosts)} hosts are past 5 ms; the widest has"
        f" {max(widths):.1f} ms, and the narrowest {min(widths):.2f}",
        late=bool(wide),
    )
