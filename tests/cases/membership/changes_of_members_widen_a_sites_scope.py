"""Right: a healthy host stays under 5 ms in every scope (promise 2), through any number of
reconfigurations. No server fails here, and the site keeps its steerer and its anchors.
Trigger: a script adds a fourth server to a site and removes the one before it, again and again, for
75 s. The control makes as many changes of a setting."""

import itertools
import time

from fleet import CONTROL, Fleet, raw, until
from verdicts import require_soundness, verdict

with Fleet({f"{x}{n}": x for x in "ab" for n in (1, 2, 3)}, flags=["--region", "r,a,b"]) as f:
    f.up()
    f.host("h", "a")
    time.sleep(2)
    cluster, region, site = f.read(), f.read("r"), f.read("site")
    began, changes = raw(), 0

    def change(*words):
        global changes
        changes += 1
        said = ("settings", "set", "--poll-ms", 200 + changes % 2) if CONTROL else words
        done = f.admin(*said, timeout=15)
        until(lambda: done.returncode == 0, 0.1, f"a change failed: {done.stderr}")

    for n in itertools.takewhile(lambda _: raw() < began + 75, range(1, 900)):
        name = f"x{n}"
        f.site[name] = "a"
        f.configure(name)
        (f.dir / "c/servers" / name / "data").mkdir(parents=True)
        f.start(name)
        change("member", "add", name, "--no-files", "--site", "a", "--address", f.address(name))
        if n > 1:
            change("member", "remove", f"x{n - 1}")
            f.kill(f"x{n - 1}")
        time.sleep(0.2)
    widest = [max(row["max"] for row in rows) for rows in (site, region, cluster)]
    print("the site's half-width, every 10 s:", *(row["max"] for row in site[::10]))
    require_soundness()
    verdict(
        f.disorder(),
        f"after {changes} changes in 75 s the host reached {widest[0]} ms in its site's scope,"
        f" {widest[1]} in its region's and {widest[2]} in the cluster's",
        late=max(widest) >= 5,
    )
