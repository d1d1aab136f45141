"""Right: a cluster outlives any number of reconfigurations (B8, O9), and returns by itself once its
processes run again (C37).
Trigger: some 150 regions end within 18 minutes; here eight are renamed again
and again. The control sets the same names each time."""

import sys
import time

from world import World, verdict

SITES = [f"site{n}" for n in range(8)]
SERVERS = {f"s{n}": site for n, site in enumerate(SITES)}


def region(turn: int, site: str) -> str:
    return f"{site}-v{0 if 'control' in sys.argv else turn}".ljust(63, "x")


with World() as w:
    w.init(SERVERS)
    w.start(*SERVERS)
    w.host("h", SITES[0])
    w.healthy()

    def dead() -> list[str]:
        return [name for name in SERVERS if w.procs[name].poll() is not None]

    for turn in range(40):
        words = []
        for site in SITES:
            words += ["--region", f"{region(turn, site)},{site}"]
            if turn > 0 and region(turn - 1, site) != region(turn, site):
                words += ["--no-region", region(turn - 1, site)]
        code = w.admin("settings", "set", *words, "--timeout", 4).returncode
        time.sleep(0.7)
        if code != 0 or dead():
            break

    # From here on the only thing that acts is a supervisor, like systemd.
    ends, until_then = [], time.monotonic() + 20
    while (dead() or ends) and time.monotonic() < until_then:
        for name in dead():
            ends.append((w.dir / f"{name}.log").read_text().splitlines()[-1].split("/src/")[-1])
            w.start(name)
        time.sleep(0.1)
    span = w.now("h")
    verdict(
        ends,
        f"after {turn + 1} commands (the last exited {code}), servers ended {len(ends)} times in 20"
        f" s {set(ends) or ''}; the host's half-width is {span and (span[1] - span[0]) / 2e6} ms",
    )
