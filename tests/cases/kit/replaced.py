"""All three servers are replaced, in twelve changes. The old ones then run again as strays."""

import shutil
import time

from world import MS, World, until, verdict

OLD, NEW, H = ["s1", "s2", "s3"], ["n1", "n2", "n3"], ["h1", "h2", "h3"]


def judge_a_host_that_meets_strays(takeovers: int, changes: int) -> None:
    """The strays have so many of each in a cut. It heals for h1, whose seeds still name them."""
    with World(relayed=True) as w:

        def must(*words: object, at: str = "prod") -> None:
            until(lambda: w.admin(*words, at=at).returncode == 0, 5, f"{words} fails")

        w.software_clocks()
        w.init(dict.fromkeys(OLD, "east"))
        w.start(*OLD)
        w.healthy()
        for name in H:
            w.host(name, "east")
        shutil.copytree(w.dir / "prod", w.dir / "old", ignore=shutil.ignore_patterns("*.new"))
        for old, new in zip(OLD, NEW):
            w.join(new, "east")
            must("member", "remove", old)
        time.sleep(1)
        w.power_off(*OLD)
        w.cut(OLD, NEW + H)
        for name in OLD:
            shutil.copy(w.state(name, "old"), w.state(name))
        w.start(*OLD)
        until(lambda: w.status(at="old").get("steerer"), 15, "the strays elect nobody")
        for n in range(takeovers):
            must("steer", "transfer", OLD[(n + 1) % 3], at="old")
        for n in range(changes):
            must("settings", "set", "--poll-ms", 150 + n, at="old")
        w.cuts = {pair for pair in w.cuts if w.number("h1") not in pair}
        time.sleep(20)
        reads = list(w.reads)
        widths = {who: round((high - low) / 2e6, 2) for _, _, low, high, who in reads}
        if widths["h1"] > 2:
            # Hosts sync at different moments, so the others may be narrow again a little sooner.
            others = max(r[3] - r[2] for r in reads if r[4] != "h1" and r[0] > reads[-1][0] - 10**9)
            until(lambda: others < 4 * MS, 0.1, f"all were wide: {others / 2e6} ms, then {widths}")
        said = f"20 s after h1 reaches the strays, the half-widths are {widths} ms"
        verdict(False, said, late=widths["h1"] > 2)
