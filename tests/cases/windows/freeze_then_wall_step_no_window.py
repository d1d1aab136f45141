"""Right: a host whose clocks all jumped, and that syncs again, reports a doubtful window that its
wrong spans touch (C28; docs/guarantees.md "Further promises", docs/clocks.md "When all clocks jump
together").
Trigger: a host is frozen for 300 ms, and its wall clock is set right 20 ms after the thaw, before
the agent's next round.
The control leaves the wall clock alone."""
import ctypes
import signal
from time import sleep

from net import LIB, MS, Net, raw, sys, verdict

control = "control" in sys.argv


def window(w, h):
    d = (ctypes.c_int64 * 3)()
    w.now(h)
    LIB.spanclock_doubtful(w.handles[h, "cluster"], d)
    return tuple(d)


with Net([3], hosts=4, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    seen = []
    for h in w.hosts[1:] * 3:
        if len(seen) == 3:
            break
        before = window(w, h)[0]
        w.sig(signal.SIGSTOP, h)
        a = raw()
        sleep(0.3)
        lost = raw() - a
        # all clocks resume where they stopped
        w.jump(h, -lost, -lost, -lost)
        w.sig(signal.SIGCONT, h)
        wrong = []
        end = raw() + 20 * MS
        while raw() < end:
            first = w.now("ha1")
            second = w.now(h)
            if first and second and second[1] < first[0]:
                wrong.append((second, first[0] - second[1]))
            sleep(0.001)
        synced_first = window(w, h)[0] != before
        # the guest's tools set the wall clock right
        if not control:
            w.jump(h, wall=lost)
        sleep(3)
        # the agent's round came first; try again
        if not wrong or (synced_first and not control):
            continue
        if w.width(h) > 5:
            print("the host did not sync again")
            sys.exit(2)
        count, start, until_ = window(w, h)
        flagged = sum(count > before and s[1] >= start and s[0] <= until_ for s, _ in wrong)
        print(
            f"{h}: {len(wrong)} reads out of order by {max(b for _, b in wrong) / MS:.1f} ms;"
            f" {count - before} new windows; {flagged} of those reads flagged"
        )
        seen.append((len(wrong), flagged, max(b for _, b in wrong) / MS))
    if not seen:
        print("could not set the scene: no wrong read")
        sys.exit(2)
    missed = [s for s in seen if s[1] < s[0]]
    verdict(
        missed,
        (
            f"{len(missed)} of {len(seen)} freezes left wrong stamps (by"
            f" {max(s[2] for s in seen):.0f} ms) that no doubtful window covers, though the host"
            " synced again"
        ),
    )
