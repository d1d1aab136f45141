"""Right: a host that starts hears any seed that could expose a stray before it takes time
(docs/internals/hosts.md), so it is in order with the cluster's hosts (B1).
Trigger: fourteen of seventeen servers are removed. They and g1, which stays a member and only
votes, start from old disks in a cut, beside three hosts that missed the change. g1 then reaches the
cluster and no longer the strays. At once five hosts start that reach g1 and the strays. In the
control they start 15 s later. `takeover_ms` is 5,000 to widen the window; at the default it showed
in one run of two."""

import sys
from time import monotonic, sleep

from net import MS, Net, until, verdict

FLAGS = ["--takeover-ms=5000", "--frame-ms=200"]
MISSED, NEW, SOUND = ["ha1", "ha2", "ha3"], ["ha4", "ha5", "ha6", "ha7", "ha8"], "hh1"
with Net([2, 2, 2, 2, 3, 3, 1, 2], hosts=[8, 0, 0, 0, 0, 0, 0, 1], flags=FLAGS, remote=False,
         burst=0, drift=0, ppm=400, unmask=False) as w:
    removed, kept = w.core[:14], ["h1", "h2"]
    for name in w.num:
        w.rate(name, -90 if w.site[name] == "h" else 90)
    w.start(*w.core, *w.hosts)
    w.admin("found", t=60)  # servers listen for longer with such a takeover time
    w.up()
    w.finish()
    w.off(*NEW)
    old = {name: w.state(name).read_bytes() for name in [*removed, "g1"]}
    w.cut(MISSED)
    for name in removed:
        until(lambda: w.member("remove", name, t=20) == 0, 40, f"{name} is not removed")
    w.off(*old)
    for name in kept:
        w.jump(name, wall=-500 * MS)
    w.heal()
    w.cut([*kept, SOUND, "admin"])
    for name, disk in old.items():
        w.disk(name, disk)
    w.start(*old)
    until(lambda: all(w.now(host) for host in MISSED), 5, "no hosts kept the time")

    def lead() -> float:
        first, second = w.now("ha1"), w.now(SOUND)
        return (first[0] - second[1]) / MS if first and second else -1

    until(lambda: lead() > 3, 150, "the strays' time stays near the cluster's")
    w.heal()
    w.cut([*kept, "g1", SOUND, "admin"])
    w.link(NEW, ["g1"], 2, 0)
    w.reseed(w.core[14:15])
    until(lambda: w.whole() and len(w.last["members"]) == 3, 10, "g1 does not rejoin")
    w.reseed(w.core)
    sleep(15 if "control" in sys.argv else 0)
    w.start(*NEW)
    worst, wrong, pairs = 0, set(), 0
    began = last = monotonic()
    while monotonic() < began + 40:
        for host in NEW:
            first, second = w.now(host), w.now(SOUND)
            pairs += bool(first and second)
            if first and second and first[0] > second[1]:
                wrong, worst, last = wrong | {host}, max(worst, first[0] - second[1]), monotonic()
        sleep(0.02)
    verdict(wrong, f"in {pairs} pairs, {len(wrong)} of {len(NEW)} new hosts are out of order,"
            f" by up to {worst / MS:.1f} ms, and for {last - began:.0f} s")
