"""Right: "A thread keeps its last time in at least nine scopes or clusters" (L24); only past that
may ids be raised or refused.
Trigger: one thread stamps in nine clusters in turn, whose dates are 10 s apart. Ids in the earliest
ones are refused as TOO_WIDE, though their spans are narrow. `control`: eight clusters."""
import ctypes
import sys

from world import LIB, MS, World, until, verdict

count = 8 if sys.argv[1:] == ["control"] else 9
with World() as w:
    w.software_clocks()
    for n in range(count):
        for name in (f"s{n}", f"h{n}"):
            w.jump(name, wall=n * 10_000 * MS)
        w.init({f"s{n}": "a"}, at=f"c{n}")
        w.start(f"s{n}")
        w.host(f"h{n}", "a", at=f"c{n}")
    until(lambda: all(w.now(f"h{n}") for n in range(count)), 30, "not every cluster gives time")
    refused, out = {}, (ctypes.c_int64 * 2)()
    for _ in range(100):
        for n in range(count):
            if (error := LIB.spanclock_next_id(w.handles[f"h{n}"], out)) and w.now(f"h{n}"):
                refused[n, error] = refused.get((n, error), 0) + 1
    verdict(
        refused,
        (
            f"{sum(refused.values())} of {100 * count} ids in {count} clusters were refused while"
            f" reads worked; by (cluster, error): {refused}"
        ),
    )
