"""Right: UTC is contained though a machine's clock is stepped behind chronyd (U1, U7).
Trigger: just after a poll, the wall clock steps back by 4 s, and the server starts as if for the
first time since the boot. Once the clock has caught up, chronyd is restarted at once with `-r`,
and shows a rounded copy of its last measurement. In the control it is down for 0.7 s."""

import os
import subprocess
import sys
import time

import references
from references import S

references.Truth.error[0] = S // 20  # for an offset that has more digits than chronyd stores
references.Truth.dispersion[0] = 0.06
clock, processes = references.bring_up(
    "iburst minpoll 3 maxpoll 3\ndumpdir /run/t/dump\nlogdir /run/t\nlog measurements",
    references="s1",
    patience_s=40,
)


def polls() -> int:
    return open("measurements.log").read().count(" 127.0.1.1 ")


before = polls()
while polls() == before:
    time.sleep(0.01)
polled = time.monotonic()
references.Truth.silent[0] = True
server, chronyd = processes["s1"], processes["c1"]
server.kill()
server.wait()
references.forget_measurements()
references.wall_shift.value = -4 * S
shimmed = {**os.environ, "LD_PRELOAD": "/run/t/shim.so"}
subprocess.Popen(server.args, env=shimmed, stderr=subprocess.DEVNULL)
time.sleep(max(polled + 4.05 - time.monotonic(), 0))
chronyd.terminate()
chronyd.wait()
time.sleep(0.7 if sys.argv[1:] == ["control"] else 0)
subprocess.Popen([*chronyd.args, "-r"], env=shimmed, stderr=subprocess.DEVNULL)
wrong, worst, refused = references.watch(clock, 8)
print(
    f"in the 8 s after the restart, reads missed UTC for {wrong:.1f} s, by up to {worst:.1f} ms, "
    f"and were refused for {refused:.1f} s"
)
sys.exit(1 if wrong else 0)
