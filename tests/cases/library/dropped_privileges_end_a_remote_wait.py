"""Right: a remote handle "loads the key again whenever its file changes", and its commit wait
"keeps trying while servers are silent" (docs/api.md; L32, L85). CONFIG is for a file that has gone
bad.
Trigger: a daemon opens its handle as root and then becomes an ordinary user. The key's file never
changes. The servers pause for 5 s during a wait whose timeout is 20 s. In the control, the daemon
makes one read before it changes its user."""

import ctypes
import os
import signal
import sys
import time

from world import LIB, World, verdict

servers = ["s1", "s2", "s3"]
if os.geteuid() != 0:
    sys.exit(2)
with World() as world:
    world.init(dict.fromkeys(servers, "east"))
    world.start(*servers)
    world.healthy()
    config = world.dir / "prod/hosts/east/agent.toml"
    for folder in config.parents[:4]:
        folder.chmod(0o755)
    heard, report = os.pipe()
    if (child := os.fork()) == 0:
        handle, stamp, patience = ctypes.c_void_p(), (ctypes.c_int64 * 2)(), 20 * 10**9
        LIB.spanclock_remote_open(bytes(config), ctypes.byref(handle), None, ctypes.c_uint64())
        if sys.argv[1:] == ["control"]:
            LIB.spanclock_remote_now(handle, ctypes.c_int64(patience), stamp)
        os.setuid(65534)
        error = LIB.spanclock_remote_next_id(handle, ctypes.c_int64(patience), stamp)
        os.write(report, bytes([error]))
        time.sleep(0.5)
        os._exit(LIB.spanclock_remote_wait_past(handle, *map(ctypes.c_int64, (stamp[0], patience))))
    if os.read(heard, 1) != b"\0":
        sys.exit(2)
    world.signal(signal.SIGSTOP, *servers)
    time.sleep(5.5)
    world.signal(signal.SIGCONT, *servers)
    code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    verdict(code, f"the id was given, and its commit wait returned {code} (12 is CONFIG)")
