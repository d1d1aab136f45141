"""long.py alone|majority|allproc|era: the promises that take 12 to 18 minutes at default settings
(B3, C4, C11, C38, C42)."""
import os
import signal
import sys
import time
from time import sleep

from net import Net, until, verdict

case = sys.argv[1]
now = time.monotonic
with Net([3, 2], hosts=3, rtt_ms=2, burst=4, remote=False, flags=["--region", "r1,a,b"]) as w:
    w.up()
    bad = []
    t0 = now()

    def say(*x):
        return print(f"{now() - t0:7.1f}", *x, flush=True)

    def ws():
        return {k: w.widths(k) for k in ("cluster", "site", "r1")}

    def worst():
        return max(v for d in ws().values() for v in d.values())

    say("calm", ws())
    if case == "alone":
        w.cut(["ha1"])
        w.kill("ha2")
        w.sig(signal.SIGSTOP, "hb1")
        passed = {}
        last = {}
        while len(passed) < 6 and now() - t0 < 760:
            for h in ("ha1", "ha2", "hb1"):
                x = w.width(h)
                if x >= 5 and (h, 5) not in passed:
                    passed[h, 5] = now() - t0
                    say(h, "past 5 ms")
                if x == float("inf") and (h, 250) not in passed:
                    passed[h, 250] = now() - t0
                    say(h, "refuses; last half-width", last[h])
                last[h] = x
            sleep(0.05)
        if len(passed) < 6:
            bad.append("no refusal")
        w.heal()
        w.start("ha2")
        w.sig(signal.SIGCONT, "hb1")
    elif case in ("majority", "allproc"):
        gone = ["a1", "a2", "b1"] if case == "majority" else w.core + w.hosts
        w.kill(*gone)
        sleep(float(os.environ.get("OUTAGE", 660)))
        say("before the return", ws())
        w.start(*gone)
    else:
        w.cut(["ha1"])
        era = w.status()["era"]
        rest = w.core + w.hosts[1:]
        w.off(*rest)
        w.start(*rest)
        while now() - t0 < 1200 and not w.now("hb1"):
            st = w.status()
            say(
                [(x["why"][:60], (x.get("left_ns") or 0) // 10**9) for x in st.get("waits", [])],
                "cut-off host:",
                w.width("ha1"),
            )
            if now() - t0 < 900:
                n = st.get("steerer") or "a1"
                w.R.choice([w.kill, w.off])(n)
                sleep(1)
                w.start(n)
            until(lambda: w.now("hb1"), 60)
        say("reads work" if w.now("hb1") else "STILL NO ERA", "cut-off host:", w.width("ha1"))
        if not w.now("hb1") or w.now("ha1"):
            bad.append("era")
        say(
            "lead over the date, s:",
            (w.now("hb1") or [0])[0] / 1e9 - time.time(),
            "era rose:",
            w.status()["era"] > era,
        )
        w.heal()
    t = now()
    until(lambda: worst() < 5, 20)
    say("under 5 ms after", round(now() - t, 2), "s", ws())
    if now() - t > 3:
        bad.append("slow return")
        print(w.cli("status").stdout)
    r = w.finish()
    bad += [
        k
        for k in ("order", "commit_wait", "overwide", "too_slow", "too_fast", "growth", "ids")
        if r[k]
    ]
    verdict(bad, f"{case}: {bad or 'held'} {r}")
