"""Right: changes that are asked for at once take turns, and a command that fails says why.
Trigger: 250 commands each add a site of hosts, 64 at a time, so the roster outgrows one datagram.
The control gives them one at a time."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fleet import CONTROL, Fleet, raw, until
from verdicts import require_soundness, verdict

with Fleet({f"{x}{n}": x for x in "ab" for n in (1, 2, 3)}) as f:
    f.up()
    began = raw()

    def add(n):
        return f.admin("settings", "set", "--host-site", f"hs{n}", timeout=15)

    with ThreadPoolExecutor(1 if CONTROL else 64) as pool:
        done = list(pool.map(add, range(250)))

    def settled():
        return f.status().get("steerer") and f.status().get("settings")

    saved = until(settled, 30, "no status").get("host_sites", [])
    lost = [n for n, one in enumerate(done) if one.returncode == 0 and f"hs{n}" not in saved]
    failures = Counter(one.stderr.strip() for one in done if one.returncode)
    require_soundness()
    verdict(
        lost,
        f"{failures.total()} of 250 commands failed in {raw() - began:.0f} s, and {len(lost)} saved"
        f" changes were lost: {failures.most_common(1)}",
        late=failures,
    )
