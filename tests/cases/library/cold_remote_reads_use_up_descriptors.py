"""Right: a remote handle's sockets are bounded (L55), so 100 threads that read leave a program with
the usual limit of 1,024 descriptors room for its own files. A wait "keeps trying while servers are
silent" (docs/api.md).
Trigger: the program starts while the servers are silent for 5 s, so that its reads try further
ports, to get past a load balancer. `control`: the handle has read once before the same outage."""

import ctypes
import os
import resource
import signal
import sys
import threading
import time

from world import LIB, World, until, verdict

SECONDS = 10**9
with World() as w:
    servers = ["s1", "s2", "s3"]
    w.init(dict.fromkeys(servers, "a"))
    w.start(*servers)
    w.host("h1", "a")
    w.healthy()
    past = until(lambda: w.now("h1"), 10, "the host has no time")[0]
    remote = ctypes.c_void_p()
    config = bytes(w.dir / "prod/hosts/a/agent.toml")
    if LIB.spanclock_remote_open(config, ctypes.byref(remote), None, ctypes.c_uint64(0)):
        sys.exit(2)

    def stamp():
        timeout = ctypes.c_int64(10 * SECONDS)
        return LIB.spanclock_remote_next_id(remote, timeout, (ctypes.c_int64 * 2)())

    def wait():
        timeout = ctypes.c_int64(10 * SECONDS)
        return LIB.spanclock_remote_wait_past(remote, ctypes.c_int64(past), timeout)

    if sys.argv[1:] == ["control"] and stamp():
        sys.exit(2)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    w.signal(signal.SIGSTOP, *servers)
    errors = []
    threads = [threading.Thread(target=lambda: errors.append(stamp())) for _ in range(100)]
    for thread in threads:
        thread.start()
    refused = most = 0
    for _ in range(50):
        time.sleep(0.1)
        try:
            most = max(most, len(os.listdir("/proc/self/fd")))
        except OSError:
            refused, most = refused + 1, 1024
    threads.append(threading.Thread(target=lambda: errors.append(wait())))
    threads[-1].start()
    time.sleep(0.2)
    w.signal(signal.SIGCONT, *servers)
    for thread in threads:
        thread.join()
    failed = [error for error in errors if error]
    verdict(
        refused or most > 500,
        f"100 reads at once: {most} descriptors were open; {refused} of the program's own 50 opens"
        f" failed; the calls' errors: {failed}",
    )
