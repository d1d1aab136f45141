"""Right: UTC is contained though a machine's clock is stepped behind chronyd, and is read
again once chronyd has caught up (U1, U7).
Trigger: chronyd polls its source with `xleave`, so a measurement is a poll old when it shows. Just
after a poll, the wall clock steps back by 6 s, and the server starts as if for the first time since
the boot. The control has no step."""

import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import references
from references import S


def last_offset() -> bytes:
    with socket.socket(type=socket.SOCK_DGRAM) as ask:
        ask.settimeout(2)
        ask.sendto(bytes([6, 1, 0, 0, 0, 15]).ljust(104, b"\0"), ("127.0.0.1", 7320))
        return ask.recv(200)[64:76]


Path("source.conf").write_text(
    "local stratum 1\nallow\nport 1123\ncmdport 0\nbindcmdaddress /\npidfile /run/t/source.pid\n"
)
chronyd = [os.environ.get("CHRONYD", "chronyd"), "-x", "-d", "-U", "-u", "root"]
subprocess.Popen([*chronyd, "-f", "/run/t/source.conf"], stderr=subprocess.DEVNULL)
clock, processes = references.bring_up(
    "port 1123 xleave iburst minpoll 3 maxpoll 3", references="s1", patience_s=40
)
for _ in range(2):
    before = last_offset()
    while last_offset() == before:
        time.sleep(0.02)
server = processes["s1"]
server.kill()
server.wait()
references.forget_measurements()
if sys.argv[1:] != ["control"]:
    references.wall_shift.value = -6 * S
shimmed = {**os.environ, "LD_PRELOAD": "/run/t/shim.so"}
subprocess.Popen(server.args, env=shimmed, stderr=subprocess.DEVNULL)
# chronyd takes about seven polls to catch up. Reads are refused if it updates its time before that.
began, is_back = time.monotonic(), False
wrong, worst, _ = references.watch(clock, 25)
while not wrong and not is_back and time.monotonic() < began + 200:
    is_good = references.states() == ["good"]
    wrong, worst, refused = references.watch(clock, 2)
    is_back = is_good and not refused
print(
    f"{time.monotonic() - began:.0f} s after the start, reads have missed UTC for {wrong:.1f} s, "
    f"by up to {worst:.1f} ms; the reference gives it again: {is_back}"
)
sys.exit(1 if wrong or not is_back else 0)
