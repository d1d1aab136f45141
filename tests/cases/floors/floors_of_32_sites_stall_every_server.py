"""Right: a change of settings at the stated limits costs a server a few milliseconds, so that it
uses up little of `takeover_ms`, or of a brisk scope's patience of about 50 ms.
Trigger: 32 sites with the longest names, and a floor for each of their 496 pairs. The control has
no floors. The figures are processor time, so they don't depend on how many cores the servers
share."""

import itertools
import time

from fleet import CONTROL, Fleet, raw, until
from verdicts import require_soundness, verdict

SITES = [f"site{n}".ljust(63, "x") for n in range(32)]
flags = [word for site in SITES for word in ("--unmasked-site", site)]
flags += ["--frame-ms", "200", "--takeover-ms", "2000"]  # so that 32 servers fit a few cores
for one, other in [] if CONTROL else itertools.combinations(SITES, 2):
    flags += ["--floor", f"{one},{other},0.001"]

with Fleet({f"s{n}": site for n, site in enumerate(SITES)}, flags=flags) as f:
    f.up(60)
    time.sleep(3)

    def spend(changes):
        """The median server's processor time in ms, and the seconds that passed."""
        before, began = {name: f.cpu_s(name) for name in f.servers}, raw()
        for n in range(changes):
            done = f.admin("settings", "set", "--poll-ms", 201 + n, timeout=30)
            until(lambda: done.returncode == 0, 0.1, f"a change failed: {done.stderr}")
            time.sleep(1)
        time.sleep(max(began + 10 - raw(), 0))
        return (
            sorted(1000 * (f.cpu_s(name) - before[name]) for name in f.servers)[16],
            raw() - began,
        )

    idle = (lambda ms, seconds: ms / seconds)(*spend(0))
    ms, seconds = spend(6)
    each = (ms - idle * seconds) / 6
    require_soundness()
    verdict(
        f.dead(),
        f"a change of `poll_ms` took each server {each:.0f} ms of processor time; at rest a server"
        f" took {idle:.0f} ms a second",
        late=each > 30,
    )
