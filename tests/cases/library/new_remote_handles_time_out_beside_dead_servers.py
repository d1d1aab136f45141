"""Right: "a function or a short-lived container can stamp and wait through a remote handle alone"
(docs/api.md; L31, L84), and a client that reaches two working servers with a majority gets every
read (C7). Python's default timeout is 1 s, and the sites are 2 ms apart.
Trigger: three of seven servers are down, one of them in the program's site of two. Each call opens
a new handle. In the control the same servers are down, and one handle lasts."""

import ctypes
import sys
from time import sleep

from net import LIB, Net, raw, verdict
from stalls import Stalls

stalls = Stalls()
control = sys.argv[1:] == ["control"]
with Net([5, 2], hosts=2, remote=False) as n:
    n.up()

    def handle():
        new = ctypes.c_void_p()
        config = bytes(n.D / "c/hosts/b/remote.toml")
        assert not LIB.spanclock_remote_open(config, ctypes.byref(new), None, 0)
        return new

    def stamp(remote, seconds):
        began, made = raw(), (ctypes.c_int64 * 2)()
        error = LIB.spanclock_remote_next_id(remote, ctypes.c_int64(seconds * 10**9), made)
        if remote is not lasting:
            LIB.spanclock_remote_close(remote)
        return error, (raw() - began) / 1e9

    lasting = handle()
    stamp(lasting, 5)
    n.kill("b1", "a1", "a4")
    sleep(3)
    stamp(lasting, 5)
    failed, start = 0, raw()
    for _ in range(20):
        failed += stamp(lasting if control else handle(), 1)[0] != 0
        sleep(0.1)
    needed = sorted(stamp(lasting if control else handle(), 10)[1] for _ in range(5))[2]
    if failed > 2:
        stalls.check_scene(start)
    verdict(
        False,
        f"{failed} of 20 ids timed out after 1 s; with more patience one takes {needed:.2f} s",
        late=failed > 2,
    )
