"""Right: a forked child may close a queue that it has inherited (docs/api.md), and loses nothing.
Trigger: the child has closed the queue's descriptor, as a daemon closes all, and its log has taken
that number. In the control the log has another number."""

import ctypes
import os
import sys

from local import LIB, verdict

clock, queue = ctypes.c_void_p(), ctypes.c_void_p()
assert LIB.spanclock_open_fake(ctypes.c_int64(10**9), ctypes.c_int64(5), ctypes.byref(clock)) == 0
assert LIB.spanclock_queue_open(clock, ctypes.byref(queue)) == 0
timer, log = LIB.spanclock_queue_fd(queue), os.memfd_create("log")
if os.fork() == 0:
    try:
        own = log if "control" in sys.argv else os.dup2(log, timer)
        LIB.spanclock_queue_close(queue)
        os.write(own, b"a commit")
    finally:
        os._exit(0)
os.wait()
written = os.pread(log, 100, 0)
verdict(not written, f"the child's log has {written}")
