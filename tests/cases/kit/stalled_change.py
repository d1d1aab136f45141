"""Disks that stall for 22 s while a change of settings is being saved."""

import threading
from time import monotonic, sleep

from net import B, Net, sp, sys, until, verdict

STALL = r"""#include <stdlib.h>
#include <unistd.h>
int fsync(int fd) { while (!access(getenv("STALL"), F_OK)) usleep(1000); return 0; }
int fdatasync(int fd) { return fsync(fd); }
"""


def play(w: Net, site: str) -> None:
    shim, flag = w.D / "stall.so", w.D / "stall"
    sp.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=STALL, text=True, check=True)
    for n in w.core:
        w.argv[n] = ["env", f"LD_PRELOAD={shim}", f"STALL={flag}", *w.argv[n]]
    w.up()
    before = w.widths()

    def saved():
        return [w.state(n).stat().st_mtime_ns for n in w.core]

    words = "settings", "set", "--expected-half-width", "cluster,6"
    command = threading.Thread(target=lambda: w.admin(*words, t=40))
    old, end = saved(), monotonic() + 3
    command.start()
    if "control" in sys.argv:
        command.join()
        sleep(0.5)
    while sum(a != b for a, b in zip(old, saved())) * 2 <= len(old) and monotonic() < end:
        sleep(0.0003)
    sleep(0.002)
    flag.touch()
    sleep(22)
    during, pending = w.widths(), command.is_alive()
    remote = sp.run(
        [B + "spanclock", "now", "--remote", "--config", w.D / f"c/hosts/{site}/remote.toml"]
    )
    print("status --check exits", w.cli("status", "--check").returncode)
    flag.unlink()
    command.join()
    if pending == ("control" in sys.argv):
        until(lambda: False, 0, "the stall missed the change: " + w.said)
    verdict(
        remote.returncode,
        f"half-widths in ms: {before}, then {during}; a remote read exits {remote.returncode}",
        late=max(during.values()) > 5,
    )
