"""Right: "each thread's ids rise, on all its handles of one scope" (L24), and a remote handle's ids
"are in order with those of hosts that have agents" (L84).
Trigger: one thread takes ids in turn from its page's handle and from a remote handle, both in the
cluster's scope. First nothing fails. Then the agent is stopped for 10 s, which is when a program
would turn to a remote handle. `control`: the second handle is a page's too."""

import ctypes
import sys
import time

from world import LIB, MS, World, until, verdict

with World() as w:
    w.one_site(["s1", "s2", "s3"], ["h1", "h2"], "east")
    until(lambda: w.now("h1") and w.now("h2"), 10, "the hosts have no time")
    page, other_page = ctypes.c_void_p(), ctypes.c_void_p()
    for name, handle in ("h1", page), ("h2", other_page):
        if LIB.spanclock_open(bytes(w.shm / f"{name}.page"), ctypes.byref(handle)):
            sys.exit(2)
    remote = ctypes.c_void_p()
    config = bytes(w.dir / "prod/hosts/east/agent.toml")
    if LIB.spanclock_remote_open(config, ctypes.byref(remote), None, ctypes.c_uint64(0)):
        sys.exit(2)

    def local_id(handle: ctypes.c_void_p) -> int | None:
        stamp = (ctypes.c_int64 * 2)()
        return None if LIB.spanclock_next_id(handle, stamp) else stamp[0]

    def remote_id() -> int | None:
        stamp = (ctypes.c_int64 * 2)()
        failed = LIB.spanclock_remote_next_id(remote, ctypes.c_int64(1000 * MS), stamp)
        return None if failed else stamp[0]

    def falls() -> list[int]:
        found = []
        for _ in range(1000):
            time.sleep(0.001)
            first = local_id(page)
            then = local_id(other_page) if "control" in sys.argv else remote_id()
            if first and then and then <= first:
                found.append(first - then)
        return found

    calm = falls()
    w.kill("h1")
    time.sleep(10)
    late = falls()
    verdict(
        calm or late,
        f"of 1,000 pairs, {len(calm)} ids fell with no fault, and {len(late)} once the agent had"
        f" stopped, by up to {max(calm + late, default=0) / MS:.2f} ms",
    )
