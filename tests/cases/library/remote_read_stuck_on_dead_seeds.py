"""Right: a remote handle that has followed a change of members goes on reading (C34, L31; L5 and
L39: threads may share it).
Trigger: every seed is replaced as the runbook says, under a handle that reads all along. Later, two
threads read at once. From then on every read of the handle times out, also from a single thread.
`control`: the two reads come one after the other."""
import ctypes
import sys
import threading
import time

from world import LIB, World, verdict

control = sys.argv[1:] == ["control"]
with World() as w:
    old, new = ["s1", "s2", "s3"], ["s4", "s5", "s6"]
    w.init(dict.fromkeys(old, "a"))
    w.start(*old)
    w.host("h1", "a")
    w.healthy()
    remote = ctypes.c_void_p()
    if LIB.spanclock_remote_open(
        bytes(w.dir / "prod/hosts/a/agent.toml"), ctypes.byref(remote), None, ctypes.c_uint64(0)
    ):
        sys.exit(2)

    def read():
        return LIB.spanclock_remote_now(remote, ctypes.c_int64(500_000_000), (ctypes.c_int64 * 2)())

    def reads(count):
        return [(read(), time.sleep(0.02))[0] for _ in range(count)]

    for gone, come in zip(old, new):
        w.join(come, "a")
        reads(50)
        if w.admin("member", "remove", gone).returncode:
            sys.exit(2)
        reads(100)
        w.kill(gone)
    before = reads(100)
    if any(before[-50:]):
        print("could not set the scene: the handle did not follow the change")
        sys.exit(2)

    def burst():
        for _ in range(200):
            if read():
                return

    if control:
        burst(), burst()
    else:
        threads = [threading.Thread(target=burst) for _ in range(2)]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
    after = reads(40)
    failed = sum(map(bool, after))
    verdict(
        False,
        (
            f"one thread's remote reads: {sum(map(bool, before[-50:]))} of 50 failed after the"
            f" seeds were replaced; {failed} of 40 failed (errors {sorted(set(after))}) after two"
            f" {'bursts in turn' if control else 'threads had read at once'}; the agent"
            f" {'reads' if w.now('h1') else 'does not read'}"
        ),
        late=failed > 2,
    )
