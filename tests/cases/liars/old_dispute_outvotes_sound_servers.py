"""Right: one server of a site is outvoted however its clocks jump, if no other there has gone
wrong within the time in which a span widens to the refusal limit (C20, C37, docs/safety.md).

Trigger: long before, a1's oscillator ran a little out of its limit for some seconds, which only a2
could prove. Now a3's clocks jump. The control leaves out a1's spell. `refuse_ms` is 10, so that
"long before" is 45 s; the argument `defaults` takes 250 and 18 minutes.
"""

import sys
import time

import net

refuse_ms = 250 if "defaults" in sys.argv else 10


def dropped(w):
    return sorted({e["server"] for e in w.events("alarm") if "afresh" in e["text"]})


with net.Net([3], hosts=2, refuse_ms=refuse_ms, remote=False, burst=0, direct=True, drift=0) as w:
    w.rate("a2", -90)
    w.rate("a3", 90)
    w.up()
    w.finish()
    if "control" not in sys.argv:
        w.rate("a1", 200)
    time.sleep(6)
    w.rate("a1", 0)
    time.sleep(refuse_ms * 4.2 + 3)
    net.until(lambda: w.whole() and not w.events("alarm"), 2, "the spell did not pass quietly")
    for _ in range(24):  # a3 often finds out before its peers have seen the jump
        w.jump("a3", *3 * [50 * net.MS])
        time.sleep(0.8)
        if dropped(w) != ["a3"]:
            break
    time.sleep(6)
    waits = [wait["why"] for wait in w.status().get("waits", [])]
    net.verdict(
        dropped(w) != ["a3"] or waits,
        f"a3 jumped; these dropped their time: {dropped(w)}; 7 s later, hosts are at "
        f"{w.widths()['a']} ms, and the cluster waits for {waits or 'nothing'}",
    )
