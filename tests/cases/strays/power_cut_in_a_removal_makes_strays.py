"""Right: after every server reboots, `recover --trust-hosts` gives the time back (C42, C37, O6).
Trigger: the servers lose power while they save the second step of `member remove`. Each save takes
0.6 s until then. In the control they lose it after the command has ended."""

import subprocess
import sys
import threading
from time import sleep

from net import Net, until, verdict

SLOW = """#include <sys/stat.h>
#include <unistd.h>
int fsync(int f) { struct stat s; fstat(f, &s); return S_ISREG(s.st_mode) ? usleep(600000) : 0; }"""
with Net([4], hosts=2, remote=False, burst=1) as w:
    words = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", w.D / "slow.so"]
    subprocess.run(words, input=SLOW, text=True, check=True)
    for n in w.core:
        w.argv[n] = ["env", f"LD_PRELOAD={w.D}/slow.so", *w.argv[n]]
    w.up()
    steerer = w.last["steerer"]
    leaver = next(n for n in w.core if n != steerer)

    def await_save() -> None:
        before = w.state(steerer).read_bytes()
        until(lambda: w.state(steerer).read_bytes() != before, 15, "no save")

    await_save()  # a periodic one, so that none comes between the next two
    sleep(1)
    command = threading.Thread(target=w.member, args=("remove", leaver, 3))
    command.start()
    await_save()
    await_save()
    command.join() if "control" in sys.argv else sleep(0.4)
    w.off(*w.core)
    w.start(*w.core)
    sleep(6)
    print("status:", *(wait["why"] for wait in w.status().get("waits", [])))
    done = w.cli("recover", "--yes", "--trust-hosts", t=8)
    print(done.stderr.splitlines()[-1])
    back = until(w.whole, 6)
    verdict(not back, f"--trust-hosts exits {done.returncode}; servers have the time: {bool(back)}")
