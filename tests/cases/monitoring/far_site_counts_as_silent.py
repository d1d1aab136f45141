"""Right: on a healthy cluster `status` calls no site lost (O6), and keys can be rotated (S9). The
manual allows round trips of up to 1 s at the default `takeover_ms`.
Trigger: the operator is in one site, and the other is a round trip of 340 ms away, as Brazil is
from Singapore. Nothing fails. In the control it is 180 ms away."""

import signal
import sys
import time

from world import World, until, verdict

one_way = 90 if sys.argv[1:] == ["control"] else 170
NEAR, FAR = ["e1", "e2", "e3", "e4"], ["w1", "w2", "w3"]
with World(relayed=True) as w:
    w.init(dict.fromkeys(NEAR, "east") | dict.fromkeys(FAR, "west"))
    for near in map(w.number, [*NEAR, "outside"]):
        for far in map(w.number, FAR):
            w.delays[near, far] = w.delays[far, near] = one_way
    w.start(*NEAR, *FAR)
    w.host("h1", "west")
    until(lambda: w.now("h1"), 20, "the far site has no time")
    if w.admin("steer", "transfer", "e1").returncode:
        sys.exit(2)
    time.sleep(3)
    health = w.cli("health", "--scope", "site", "--page", w.shm / "h1.page")
    if health.returncode or w.cli("key", "rotate", "add", "--dir", w.dir / "prod").returncode:
        sys.exit(2)
    w.signal(signal.SIGHUP, *w.procs)
    status = w.status()
    silent = [m["name"] for m in status["members"] if m["state"] == "unreachable"]
    use = w.cli("key", "rotate", "use", "--dir", w.dir / "prod", "--timeout", 10)
    print([text for text in status["warnings"] if "answer" in text])
    verdict(
        silent or use.returncode,
        f"the far host is healthy in its site's scope; `status` calls {silent} unreachable; "
        f"`key rotate use` exits {use.returncode}: {use.stderr.strip().splitlines()[:1]}",
    )
