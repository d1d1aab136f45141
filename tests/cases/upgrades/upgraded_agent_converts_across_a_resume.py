"""Right: `convert` gives bounds that contain the handle's scope's time at the token's instant, or
it refuses (L73). It refuses a stamp from before a resume (L77).
Trigger: a site drifts from the cluster in a cut, loses power, and resumes with a step. Its host
still has the agent of 0.6.0, which hears of no resume, and so nothing is converted there. That
agent is then upgraded while the host can't reach its servers. The new agent takes over the old
one's span, and publishes it as if the site had never resumed. `control`: the host's agent was
upgraded before the power cut, and is only restarted."""

import os
import signal
import sys
import time
from pathlib import Path

from tokens import Clock, Marked, reason
from world import BIN, MS, World, until, verdict

EAST, WEST = ["e1", "e2", "e3"], ["w1", "w2", "w3", "w4"]
CUT_S = 290
OLD = Path(os.environ["LAST_RELEASE"]).resolve() / "build/bin"

with World(relayed=True) as w:
    signal.alarm(380)
    w.software_clocks()
    w.init(dict.fromkeys(EAST, "east") | dict.fromkeys(WEST, "west"))
    # The oscillators keep to the default bound. In a cut a site leans toward its wall clocks.
    for name in [*EAST, "maker", "user"]:
        w.jump(name, wall=200 * MS, ppm=95)
    w.start(*EAST, *WEST)
    w.host("maker", "east")
    w.host("far", "west")
    w.healthy()
    time.sleep(3)
    w.cut([*EAST, "maker"], [*WEST, "far"])
    time.sleep(CUT_S)
    site, cluster = Clock(w.shm / "maker.page", "site"), Clock(w.shm / "far.page")
    mark = Marked(site, cluster)
    print(f"the site leads the cluster by {(site.now()[0] - cluster.now()[0]) / MS:.1f} ms")

    w.power_off(*EAST, "maker")
    w.cuts.clear()
    w.start(*EAST)
    w.bin = BIN if "control" in sys.argv else OLD
    w.host("user", "east")
    w.bin = BIN
    site, cluster = Clock(w.shm / "user.page", "site"), Clock(w.shm / "user.page")
    until(site.now, 40, "the site does not resume")
    time.sleep(1)
    print("before the agent is replaced:", reason(cluster.convert(mark.text)[0]))

    w.cut(["user"], [*EAST, *WEST])
    w.signal(signal.SIGTERM, "user")
    w.procs.pop("user").wait()
    w.host("user", "east")
    misses, errors = [], set()
    for _ in range(40):
        time.sleep(0.05)
        error, bounds = cluster.convert(mark.text)
        errors.add(reason(error)) if error else misses.append(mark.missed_by(bounds))
    if not site.now():
        print("could not set the scene: the new agent has no span")
        sys.exit(2)
    if not misses:
        verdict(False, f"all 40 conversions were refused: {errors}")
    verdict(
        True,
        f"{len(misses)} of 40 conversions across the resume gave bounds, and"
        f" {sum(miss > 0 for miss in misses)} missed the cluster's time, by up to"
        f" {max(misses) / MS:.1f} ms",
    )
