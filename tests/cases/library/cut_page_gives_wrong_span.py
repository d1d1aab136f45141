"""Right: a page that is truncated or damaged gives BAD_PAGE (L14), or SIGBUS where the cut takes a
whole memory page (page.md); a read that succeeds holds the time (L1). Trigger: `truncate -s 5000
PAGE` under a program that reads every millisecond or so. Reads succeed with a span in 1970, so a
lease that ended long ago is "still held". `control`: no cut."""
import ctypes
import os
import sys
import threading
import time

from local import LIB, cluster, verdict

with cluster() as (folder, nodes):
    page, clock, span = nodes["hosts"][0]["page"], ctypes.c_void_p(), (ctypes.c_int64 * 2)()
    if LIB.spanclock_open(page.encode(), ctypes.byref(clock)):
        sys.exit(2)
    cuts, wrong, results, highest, over = 0, [], {}, 0, False

    def read():
        global highest
        while not over:
            error = LIB.spanclock_now(clock, span)
            results[error] = results.get(error, 0) + 1
            if error == 0 and span[1] < highest:
                wrong.append((span[0], span[1]))
            if error == 0:
                highest = max(highest, span[0])
            time.sleep(0.001)

    reader = threading.Thread(target=read)
    reader.start()
    while cuts < 30 and not wrong:
        time.sleep(0.7)
        cuts += 1
        if sys.argv[1:] != ["control"]:
            os.truncate(page, 5000)
        time.sleep(0.05)
    over = True
    reader.join()
    verdict(
        wrong,
        f"{len(wrong)} read(s) succeeded below an earlier read's earliest after {cuts} round(s)"
        + (f", such as {list(wrong[0])} after {highest}" if wrong else "")
        + f"; results by code {results}",
    )
