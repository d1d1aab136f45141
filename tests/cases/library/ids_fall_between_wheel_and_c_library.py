"""Right: "Each thread's ids rise, on all its handles of one scope" (L24, L22).
Trigger: one thread of a Python program stamps in turn through the wheel and through C code that
links libspanclock.so, as a storage engine's extension would. The cluster is healthy, and there is
no fault. The wheel carries a private copy of the library, with its own record of the thread's last
id, so an id falls below the one before it when `latest` steps back. `control`: the Python package
links libspanclock.so, as it always did in 0.4.0."""

import sys
import time

from wheels import install
from local import Clock, cluster, verdict

with cluster() as (folder, nodes):
    site, _ = install(folder, library="build/lib" if "control" in sys.argv else "build/whole")
    sys.path.insert(0, str(site))
    import spanclock

    page = nodes["hosts"][0]["page"]
    in_python, in_c = spanclock.Clock(page), Clock(page)
    falls, ids, last, end = [], 0, 0, time.monotonic() + 8
    while time.monotonic() < end:
        for stamp in (in_python.next_id().time_ns, in_c.next_id()):
            if stamp < last:
                falls.append(last - stamp)
            ids, last = ids + 1, stamp
verdict(
    falls,
    f"{len(falls)} of one thread's {ids} ids were below the one before, by up to"
    f" {max(falls, default=0) / 1000:.1f} us",
)
