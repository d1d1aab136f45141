"""Right: UTC is contained though a machine's clock is stepped behind chronyd (U1, U7).
Trigger: chronyd follows a symmetric peer with `xleave`, so a measurement is a poll old when it
shows. Just after chronyd's own packet, the wall clock steps back by that age, and the server starts
as if for the first time since the boot. The control has no step."""

import os
import socket
import subprocess
import sys
import time
from pathlib import Path

import references
from references import S

PEER = "xleave minpoll 3 maxpoll 3"


def await_measurement() -> None:
    def last_offset() -> bytes:
        with socket.socket(type=socket.SOCK_DGRAM) as ask:
            ask.settimeout(2)
            ask.sendto(bytes([6, 1, 0, 0, 0, 15]).ljust(104, b"\0"), ("127.0.0.1", 7320))
            return ask.recv(200)[64:76]

    before = last_offset()
    while last_offset() == before:
        time.sleep(0.02)


Path("source.conf").write_text(
    "local stratum 1\nallow\nport 1123\ncmdport 0\nbindcmdaddress /\npidfile /run/t/source.pid\n"
    f"peer 127.0.0.1 port 1124 {PEER} noselect\n"
)
chronyd = [os.environ.get("CHRONYD", "chronyd"), "-x", "-d", "-U", "-u", "root"]
clock, processes = references.bring_up("minpoll 0 maxpoll 0", references="s1")
own = processes["c1"]
own.terminate()
own.wait()
rest = Path("0.conf").read_text().split("\n", 1)[1]
Path("0.conf").write_text(f"peer 127.0.0.1 port 1123 {PEER}\nallow\nport 1124\n{rest}")
shimmed = {**os.environ, "LD_PRELOAD": "/run/t/shim.so"}
subprocess.Popen(own.args, env=shimmed, stderr=subprocess.DEVNULL)
time.sleep(2)
subprocess.Popen([*chronyd, "-f", "/run/t/source.conf"], stderr=subprocess.DEVNULL)
for _ in range(5):
    await_measurement()
time.sleep(5)
server = processes["s1"]
server.kill()
server.wait()
references.forget_measurements()
if sys.argv[1:] != ["control"]:
    references.wall_shift.value = -9 * S
subprocess.Popen(server.args, env=shimmed, stderr=subprocess.DEVNULL)
wrong, worst, refused = references.watch(clock, 14)
print(
    f"in the 14 s after the start, reads missed UTC for {wrong:.1f} s, by up to {worst:.1f} ms, "
    f"and were refused for {refused:.1f} s"
)
sys.exit(1 if wrong else 0)
