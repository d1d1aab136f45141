"""Right: the rise to level 5 refuses no read, and a token is foreign only if it is of another
cluster or scope, or of an era that the host has yet to get (C80, O25, docs/api.md).
Trigger: under 0.6.0, at feature level 4, site b lost power and began an era of its own. Its hosts
are upgraded. One program takes a token there, and another opens a remote handle with the library of
0.6.0. Then the servers are upgraded. The control has no power cut."""

import ctypes
import os
import signal
import sys
from time import sleep

import net
from net import LIB, Net, until, verdict

NEW = net.B
OLD = os.path.abspath(os.environ.get("LAST_RELEASE", "build-ci/0.6.0")) + "/build/bin/"
OLD_LIB = ctypes.CDLL(OLD + "../lib/libspanclock.so")
FLAGS = ["--feature-level=4", "--region=r1,a,b"]


def upgrade(w: Net, name: str) -> None:
    w.kill(name, how=signal.SIGTERM)
    w.argv[name][0] = NEW + os.path.basename(w.argv[name][0])
    w.start(name)
    if name != w.servers[-1]:
        until(w.whole, 10, "the cluster isn't well during the upgrade")


def next_token(w: Net, host: str, after: bytes | None = None) -> tuple[int, bytes]:
    until(lambda: w.now(host, "site"), 10, "a host has no time")
    token = ctypes.create_string_buffer(256)
    handle, id_ = w.handles[host, "site"], (ctypes.c_int64 * 2)()
    return LIB.spanclock_next_token(handle, after, ctypes.c_int64(0), id_, token), token.value


def open_remote(w: Net) -> ctypes.c_void_p:
    handle, config = ctypes.c_void_p(), bytes(w.D / "c/hosts/b/remote.toml")
    OLD_LIB.spanclock_remote_open_scope(config, b"site", ctypes.byref(handle), None, 0)
    return handle


def failures(handle: ctypes.c_void_p) -> int:
    """Of ten remote reads, with the library of 0.6.0."""
    reading, timeout = ctypes.create_string_buffer(256), ctypes.c_int64(500_000_000)
    return sum(OLD_LIB.spanclock_remote_read(handle, timeout, reading) != 0 for _ in range(10))


net.B = OLD
with Net((3, 3), hosts=3, flags=FLAGS, burst=5, remote=False) as w:
    w.up(1)
    if "control" not in sys.argv:
        machines = [name for name in w.insite("b") if name in w.procs]
        w.off(*machines)
        sleep(1)
        w.start(*machines)
        sleep(3)
        w.cli("recover", "--site", "b", "--no-host-survived", "--trust-wall-clocks", "--yes", t=12)
    net.B = NEW
    for name in w.hosts:
        upgrade(w, name)
    sleep(2)
    error, old = next_token(w, "hb1")
    remote = open_remote(w)
    if error or next_token(w, "hb2", old)[0] or failures(remote):
        sys.exit(2)
    for name in w.servers:
        upgrade(w, name)
    until(lambda: w.status().get("settings", {}).get("feature_level") == 5, 20, "no rise")
    sleep(3)
    if not until(w.whole, 10):
        verdict(True, "some server has no cluster time after the rise")
    sleep(27)
    error, _ = next_token(w, "hb2", old)
    print("before:", old.decode(), "\nafter: ", next_token(w, "hb1")[1].decode())
    kept, fresh = failures(remote), failures(open_remote(w))
    verdict(
        error or kept,
        f"30 s after the rise, a token from before it gives error {error}; {kept} of 10 remote"
        f" reads fail on a handle of 0.6.0 from before it, and {fresh} on a new one",
    )
