"""Right: `status` names `recover --down-for` only while that can narrow the spans.
Triggers, in turn, each of which leaves a width that no word can end: a site that returns
after the word; a short outage after a long one; a step of all wall clocks after an outage that has
been slewed away. Before the first word, the command must be named. `control` ends there.
A site with a steerer of its own may take the word for itself, which must then narrow it."""

import sys
from time import monotonic, sleep

from net import MS, Net, until, verdict


def advised(w: Net) -> bool:
    return "--down-for DURATION" in w.cli("status").stdout


def stop_for(w: Net, seconds: int, absent: list[str]) -> float:
    """Gives the moment of the stop, by clocks that skip the time."""
    w.kill(*w.servers, *w.hosts)
    stopped = monotonic() - seconds
    for name in [*w.servers, *w.hosts]:
        w.jump(name, *3 * [seconds * 1000 * MS])
    w.start(*(name for name in [*w.servers, *w.hosts] if name not in absent))
    until(lambda: w.status().get("steerer"), 10, "no steerer")
    sleep(3)
    return stopped


def judge(w: Net, after: str, host: str, scope: str) -> None:
    until(lambda: 10 < w.width(host, scope) < 250, 5, f"spans are not wide after {after}")
    if not until(lambda: not advised(w), 3):
        wrong.append(after)


wrong: list[str] = []
with Net([3, 2], remote=False, burst=1, drift=0.1) as w:
    w.up()
    stopped = stop_for(w, 120, absent=["b1", "b2"])
    if not (named := advised(w)) or "control" in sys.argv:
        verdict(not named, f"status names the command where it helps: {named}")
    w.admin("recover", "--yes", "--down-for", f"{int(monotonic() - stopped)}s", t=10)
    w.start("b1", "b2")
    sleep(4)
    if "recover --site b --down-for DURATION" in w.cli("status").stdout:
        w.admin("recover", "--site=b", "--yes", f"--down-for={int(monotonic() - stopped)}s", t=10)
        if not until(lambda: w.width("hb1", "site") < 5 and not advised(w), 3):
            wrong.append("a site's return")
    else:
        judge(w, "a site's return", "hb1", "site")

    stop_for(w, 120, absent=[])
    stop_for(w, 2, absent=[])
    judge(w, "a second outage", "ha1", "cluster")

    stop_for(w, 5, absent=[])
    sleep(10)
    for name in [*w.servers, *w.hosts]:
        w.jump(name, wall=100 * MS)
    sleep(4)
    judge(w, "a wall step", "ha1", "cluster")
    verdict(wrong, f"status names the command in vain after: {wrong}")
