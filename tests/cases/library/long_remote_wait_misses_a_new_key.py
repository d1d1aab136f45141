"""Right: a remote handle "loads the key again whenever its file changes", and its commit wait
"keeps trying while servers are silent" (docs/api.md; L32, L85). A rotation has no outage
(docs/security.md).
Trigger: a program's machine is cut off from the servers while the keys are rotated by the manual.
It gets each step's file in time. A commit wait with no timeout began before the rotation. In the
control, the cut is the same and nothing is rotated."""

import ctypes
import shutil
import signal
import subprocess
import sys
import threading
import time

from net import B, LIB, MS, Net, until, verdict

control = sys.argv[1:] == ["control"]
with Net([3], hosts=0, remote=False, drift=0.5) as net:
    net.start(*net.core)
    net.admin("found", t=15)
    until(net.whole, 30, "no healthy cluster")
    source, machine = net.D / "c/hosts/a", net.D / "machine"
    shutil.copytree(source, machine)
    handle, stamp = ctypes.c_void_p(), (ctypes.c_int64 * 2)()
    words = bytes(machine / "remote.toml"), ctypes.byref(handle), None, ctypes.c_uint64(0)
    assert LIB.spanclock_remote_open(*words) == 0

    def take_id():
        return LIB.spanclock_remote_next_id(handle, ctypes.c_int64(2000 * MS), stamp) == 0

    until(take_id, 20, "no remote id")
    ended, wanted = [], ctypes.c_int64(stamp[0])
    net.cut(["ra"])

    def wait():
        ended.append(LIB.spanclock_remote_wait_past(handle, wanted, ctypes.c_int64(-1)))

    threading.Thread(target=wait, daemon=True).start()
    time.sleep(6)
    for step in () if control else ("add", "use", "retire"):
        command = [B + "spanclock", "key", "rotate", step, "--dir", net.D / "c", "--timeout", "10"]
        until(lambda: subprocess.run(command, capture_output=True).returncode == 0, 30, step)
        shutil.copy(source / "host.keys", machine)
        net.sig(signal.SIGHUP, *net.core)
        time.sleep(2)
    net.heal()
    healed = time.monotonic()
    until(take_id, 20, "later calls fail too")
    others = time.monotonic() - healed
    until(lambda: ended, 30)
    verdict(
        ended != [0],
        f"after the cut, a new call on the handle worked within {others:.2f} s; the wait"
        f" {f'gave {ended[0]}' if ended else 'still hangs'} after"
        f" {time.monotonic() - healed:.1f} s",
    )
