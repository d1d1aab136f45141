"""Right: a host whose clocks all jumped reports a doubtful window that its wrong spans touch (L12).
Trigger: the clocks of three hosts jump forward by 300 ms, and three others are frozen for 20 ms.
Each time the counter and the witness come out 10 us apart. Agents and servers all run. In the
control the two move by the very same amount."""
import ctypes
import signal
import sys
import time

from net import LIB, MS, Net, verdict

apart = 0 if "control" in sys.argv else 10_000
with Net([3], hosts=7, burst=1, remote=False) as w:
    w.up()
    sound, *hosts = w.hosts
    missed, total, figures = 0, 0, []
    for h, by in 2 * list(zip(hosts, 3 * [300 * MS] + 3 * [-20 * MS])):
        w.mute(h, 1)
        if by < 0:
            w.sig(signal.SIGSTOP, h)
            time.sleep(-by / 1e9)
        w.jump(h, by + apart, by, by + apart)
        w.sig(signal.SIGCONT, h)
        wrong, end = [], time.monotonic() + 1.2
        while time.monotonic() < end:
            before, span, after = w.now(sound), w.now(h), w.now(sound)
            if span and (span[1] < before[0] or span[0] > after[1]):
                wrong.append(span)
            time.sleep(0.001)
        doubt = (ctypes.c_int64 * 3)()
        LIB.spanclock_doubtful(w.handles[h, "cluster"], doubt)
        outside = [s for s in wrong if s[1] < doubt[1] or s[0] > doubt[2]]
        missed, total = missed + len(outside), total + len(wrong)
        figures.append(f"{by // MS:+} ms: {len(outside)} of {len(wrong)}")
    if not total:
        print("could not set the scene: no read was wrong")
        sys.exit(2)
    verdict(missed, f"{missed} of {total} wrong spans touch no window ({'; '.join(figures)})")
