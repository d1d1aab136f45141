"""Right: 3 s after a change, every read succeeds (C7); a new region may only start wider (N13).
Trigger: with no fault, the operator moves a `--host-site` into the region of another site, in a
cluster of six sites with servers. Its hosts try three contacts at a time, ever more rarely, until
one is in that region. `control` moves it into a region of the site that they use."""
import os
import time
from time import sleep

from net import Net, sys, verdict

with Net(
    [2] * 6 + [0],
    hosts=[0] * 6 + [30],
    rtt_ms=4,
    burst=1,
    remote=False,
    seed=os.getpid(),
    flags=["--region", "r1,a,g", "--region", "r2,b"],
) as w:
    for s in "abcdef":
        w.delay[s, "g"] = w.delay["g", s] = {"a": 500, "b": 1500}.get(s, 2500)
    w.heal()
    w.up(settle=20)
    if w.admin(
        "settings",
        "set",
        *(
            ["--region", "r1,b", "--region", "r2,a,g"]
            if "control" in sys.argv
            else ["--region", "r1,a", "--region", "r2,b,g"]
        ),
    ):
        print("could not set the scene:", w.said)
        sys.exit(2)
    t = time.monotonic()
    back = {}
    while len(back) < 30 and time.monotonic() - t < 60:
        back.update(
            {h: round(time.monotonic() - t, 1) for h in w.hosts if h not in back and w.now(h, "r2")}
        )
        sleep(0.05)
    late = sorted(x for h in w.hosts if (x := back.get(h, 60)) > 3.5)
    verdict(
        False,
        f"{len(late)} of 30 hosts refused reads in their new region for over 3.5 s: {late}",
        late=late,
    )
