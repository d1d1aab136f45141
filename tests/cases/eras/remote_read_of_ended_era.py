"""Right: once a new era has begun no read of the old one succeeds, so no read is below an earlier
one (B1, C4; docs/safety.md "An era begins only above all earlier reads, once none can succeed").
Every oscillator is sound, and no operator speaks. Trigger: a remote read whose requests wait in the
queues of a cut-off site's servers, which pause for a moment; the control has no pauses.
oscillator_ppm = 6000 shortens the era's wait to 18 s. With the argument `defaults` no setting is
changed, and it takes 18 minutes."""
import ctypes
import signal
import threading
import time
from time import sleep

from net import LIB, MS, Net, sys, until, verdict

control, ppm = "control" in sys.argv, 100 if "defaults" in sys.argv else 6000
wait = 250e3 / (2.5 * ppm)


def read(handle):
    r = (ctypes.c_int64 * 8)()
    e = LIB.spanclock_remote_read(handle, ctypes.c_int64(10**9), r)
    return None if e else (r[0], r[1], r[3])  # earliest, latest, era


def opened(w, site):
    handle = ctypes.c_void_p()
    if LIB.spanclock_remote_open(
        bytes(w.D / f"c/hosts/{site}/remote.toml"), ctypes.byref(handle), None, ctypes.c_uint64(0)
    ):
        sys.exit(2)
    return handle


with Net([5, 4], hosts=[1, 0], ppm=ppm, remote=False, burst=0, drift=0) as w:
    near, far = [[n for n in w.core if w.site[n] == x] for x in "ab"]
    for k, n in enumerate(far):
        w.rate(n, (-0.9, 0.9)[k % 2] * ppm)  # within oscillator_ppm
    w.up()
    w.finish()
    at_a, at_b = opened(w, "a"), opened(w, "b")
    old = until(lambda: read(at_a) and read(at_b), 5, "no remote read")
    w.cut(w.insite("b"))  # site b loses its link,
    # and NTP steps site a, which ends the era (C27). The step passes the saved horizon, so that
    # the wait is at its shortest.
    for n in [*near, "ha1"]:
        w.jump(n, wall=100_000 * MS)
    sleep(wait * 0.9)
    until(lambda: (r := read(at_a)) and r[2] != old[2], wait * 0.3 + 20, "no new era")
    over = False

    # as under a CPU quota or a busy hypervisor
    def stutter():
        while not over:
            w.sig(signal.SIGSTOP, *far)
            sleep(w.R.uniform(0.09, 0.15))
            w.sig(signal.SIGCONT, *far)
            sleep(0.004)

    pauses = threading.Thread(target=stutter)
    if not control:
        pauses.start()
    reads, wrong, end = 0, [], time.monotonic() + (3 if ppm > 100 else 20)
    try:
        while time.monotonic() < end:
            first = read(at_a)
            second = read(at_b)
            reads += 1
            if first and second and second[1] < first[0]:
                wrong.append((first, second))
            sleep(0.002)
    finally:
        over = True
        if not control:
            pauses.join()
    if wrong:
        print(
            "first, in site a:",
            wrong[0][0],
            "\nthen, in site b: ",
            wrong[0][1],
            f"half-width {(wrong[0][1][1] - wrong[0][1][0]) / 2 / MS:.0f} ms",
        )
    verdict(
        wrong,
        f"{len(wrong)} of {reads} remote reads in the cut-off site succeeded below an earlier read"
        + (f", by {(wrong[0][0][0] - wrong[0][1][1]) / 1e9:.0f} s" if wrong else ""),
    )
