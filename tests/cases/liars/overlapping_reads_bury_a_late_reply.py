"""Right: as in short_timeouts_add_up_to_a_silence (C5, C20, C22).
Trigger: its scene, with the other two servers 300 ms away. A new handle asks them in a read that
times out. Two more reads overlap, so that the next uses another port than the one where the replies
wait. Or a patient read takes the replies, and is still running. In the control all take turns."""

import contextlib
import ctypes
import os
import socket
import threading

from net import LIB, MS, Net, raw, sys, until, verdict


def sockets() -> set[int]:
    fds = os.listdir("/proc/self/fd")
    links = {int(fd): os.path.realpath(f"/proc/self/fd/{fd}") for fd in fds}
    return {fd for fd, link in links.items() if "socket:" in link}


def next_sender(fd: int) -> str | None:
    with contextlib.suppress(OSError), socket.socket(fileno=os.dup(fd)) as port:
        return "{}:{}".format(*port.recvfrom(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)[1])
    return None


with Net([3], hosts=[3], burst=0, remote=False, flags=["--unmasked-site", "a"]) as w:
    config, far = bytes(w.D / "c/hosts/a/remote.toml"), {w.addr("a1"), w.addr("a2")}

    def withdraw() -> None:
        code = w.admin("settings", "set", "--no-unmasked-site", "a", t=10)
        until(lambda: code == 0, 0.1, w.said)

    def try_a_handle(patient: bool) -> list[bool]:
        """Whether it read out of order, or nothing if the scene was not set."""
        handle, gaps, others = ctypes.c_void_p(), [], sockets()
        LIB.spanclock_remote_open(config, ctypes.byref(handle), None, 0)
        earlier = until(lambda: w.now("ha1"), 10, "the host has no span")

        def read(timeout_ms: int) -> None:
            span = (ctypes.c_int64 * 2)()
            if not LIB.spanclock_remote_now(handle, ctypes.c_int64(timeout_ms * MS), span):
                gaps.append(earlier[0] - span[1])

        def start_a_read(timeout_ms: int) -> threading.Thread:
            thread = threading.Thread(target=read, args=[timeout_ms])
            thread.start()
            thread.join(None if "control" in sys.argv else 0)
            return thread

        read(10)
        began = raw()
        read(5)
        kept = sockets() - others  # only while it waits for replies
        if not patient:
            other = start_a_read(15)
            other.join(0.005)
            read(20)
            other.join()
        # Slower reads would have used up the three tries.
        scene = kept and not gaps and raw() - began < 100 * MS
        if scene := scene and until(lambda: far & set(map(next_sender, kept)), 0.7):
            other = start_a_read(1000) if patient else other
            if patient and "control" not in sys.argv:
                until(lambda: not far & set(map(next_sender, kept)), 10, "nobody took the replies")
            for _ in range(4):
                read(70)
            other.join()
        LIB.spanclock_remote_close(handle)
        return [any(gap > 0 for gap in gaps)] if scene else []

    w.up()
    w.finish()
    w.link(["ra"], ["a1", "a2"], 0, 150_000)
    w.cut(["a3"], ["a1", "a2"])
    w.freeze(["a3"], 3, wall_set_right=False, then=withdraw)
    wrong = [
        until(lambda: try_a_handle(patient), 60, "no reply waited on a kept port")[0]
        for patient in 5 * [False, True]
    ]
    verdict(any(wrong), f"{sum(wrong)} of 10 handles read out of order")
