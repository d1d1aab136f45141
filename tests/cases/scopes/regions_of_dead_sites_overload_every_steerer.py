"""Right: a cluster that remembers up to about 300 deleted scopes goes on as before
(docs/own-scopes.md, "What it costs"). A sound steerer is not replaced, and hosts stay under 5 ms.
Trigger: five small sites are down, and their regions are renamed until 275 have been deleted. The
other 15 servers are sound. Nothing happens in the last 40 s. The control has the same sites down,
and makes as many changes with the same few names."""

import time

from fleet import CONTROL, Fleet, raw
from verdicts import require_soundness, verdict

DOWN = "defgh"
SOUND = {f"{x}{n}": x for x in "abc" for n in range(1, 6)}

with Fleet(SOUND | {f"{x}{n}": x for x in DOWN for n in (1, 2)}) as f:
    f.up()
    f.host("h", "a")
    time.sleep(1)
    rows = f.read()
    f.kill(*(name for name in f.servers if name not in SOUND))
    time.sleep(2)
    elections, names, deleted = len(f.events("elected")), [], 0
    for turn in range(56):
        gone = [word for name in names for word in ("--no-region", name)]
        new = [f"{x}-{turn % 2 if CONTROL else turn}" for x in DOWN]
        made = [word for name, x in zip(new, DOWN) for word in ("--region", f"{name},{x}")]
        if f.admin("settings", "set", *gone, *made, timeout=10).returncode != 0:
            break
        deleted, names = deleted + len(names), new
        time.sleep(0.2)
    time.sleep(2)
    cpu, began, quiet_from = {name: f.cpu_s(name) for name in SOUND}, raw(), len(rows)
    time.sleep(40)
    used = sorted((f.cpu_s(name) - before) / (raw() - began) for name, before in cpu.items())
    won = f.events("elected")[elections:]
    widest = max(row["max"] for row in rows[quiet_from:])
    require_soundness()
    verdict(
        f.disorder() or f.dead() or used[-1] > 0.5,
        f"after {deleted} deletions there were {len(won)} takeovers with no fault,"
        f" {sum(e['raw_ns'] / 1e9 > began for e in won)} of them in the 40 quiet seconds; in those"
        f" the busiest server took {used[-1]:.0%} of a core and the median one {used[7]:.0%}, and"
        f" the host reached {widest} ms",
        late=won or widest >= 5,
    )
