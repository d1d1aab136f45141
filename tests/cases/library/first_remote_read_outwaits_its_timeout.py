"""Right: in an unmasked site, a remote read waits 0.3 s for the other servers if they are silent
(docs/api.md, L31). So a new handle's read fits in 1 s, which is Python's default timeout.
Trigger: another site, with half of the servers, is down. In the control it runs."""

import ctypes
import sys
import time

from world import LIB, World, verdict

with World() as world:
    sites = {name: name[0] for name in ("a1", "a2", "a3", "b1", "b2", "c1")}
    world.init(sites)
    world.start(*sites)
    world.healthy()
    if sys.argv[1:] != ["control"]:
        world.kill("a1", "a2", "a3")
    time.sleep(1.5)
    config, errors = bytes(world.dir / "prod/hosts/c/agent.toml"), []
    for _ in range(12):
        remote, span = ctypes.c_void_p(), (ctypes.c_int64 * 2)()
        assert LIB.spanclock_remote_open(config, ctypes.byref(remote), None, ctypes.c_uint64()) == 0
        errors.append(LIB.spanclock_remote_now(remote, ctypes.c_int64(10**9), span))
        LIB.spanclock_remote_close(remote)
verdict(any(errors), f"{sum(map(bool, errors))} of 12 new handles got no span in 1 s: {errors}")
