"""Right: once a running host has for 3 s reached two working servers, its reads succeed (C7, C37).
Trigger: after a power cut two of three servers' wall clocks are a day ahead at the election. The
clocks are mended, and the new era begins on the right date, but takes its number from that
election. Later the servers are restored from a backup from before that era, while one host is
cut off and too wide to read. That host then rejects the new era for its lower number. refuse_ms
is 5, to shorten the waits. The control has no wrong clock."""
import sys
from time import sleep

from net import Net, until, verdict

DAY = 0 if "control" in sys.argv else 86_400 * 10**9
with Net([3], hosts=3, burst=5, drift=0, remote=False, refuse_ms=5) as w:

    def power_cut(*nodes):
        w.off(*nodes)
        for n in nodes:
            w.jump(n, wall=200 * 10**9)  # stands for the length of the outage
            (w.M / f"{n}.page").unlink(missing_ok=True)
            w.handles.pop((n, "cluster"), None)

    def power_returns():
        w.start(*w.core, *w.hosts)
        until(
            lambda: (st := w.status()).get("steerer") and st["waits"], 20, "the servers don't wait"
        )
        if w.admin("recover", "--yes", "--no-host-survived", t=15):
            until(lambda: False, 0, w.said)
        until(lambda: w.now("ha1") and w.now("ha2"), 100, "no new era")
        sleep(1)
        return w.status()["era"]

    w.up()
    w.finish()
    backup = {n: w.state(n).read_bytes() for n in w.core}
    first = w.status()["epoch"]
    power_cut(*w.core, *w.hosts)
    for fast in w.core[:2]:
        w.jump(fast, wall=DAY)
    w.start(*w.core)
    until(lambda: w.status().get("steerer"), 20, "no steerer")
    for fast in w.core[:2]:
        w.jump(fast, wall=-DAY)
    until(lambda: w.last["epoch"] - first > DAY // 2000, 0.1, "the fast clocks dated no epoch")
    sleep(1)
    second = power_returns()
    w.cut(["ha3"])
    last = w.now("ha1")
    power_cut(*w.core, "ha1", "ha2")
    until(lambda: not w.now("ha3") and not w.now("ha3", "site"), 30, "ha3 still reads")
    for n in w.core:
        w.disk(n, backup[n])
    third = power_returns()
    w.heal()
    reads = until(lambda: w.now("ha3"), 35)
    if not reads:
        print(w.why("ha3"))
        w.kill("ha3")
        w.start("ha3")
        print("after a restart of its agent it reads:", bool(until(lambda: w.now("ha3"), 5)))
    verdict(
        not reads,
        (
            f"era {second}, then {third}; ha3 {'reads' if reads else 'still refuses after 35 s'};"
            f" stamps rose by {(w.now('ha1')[0] - last[0]) / 1e9:.0f} s"
        ),
    )
