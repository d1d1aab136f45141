"""Right: when a node gains a VMClock, no reader loses reads or a protection that it had, with this
library or the last release's. This library watches the device wherever it has it.
Trigger: a file that stands in for /dev/vmclock0 becomes readable beside a running agent, and
announces disruptions while the agent is stopped. Readers in a pod have a /dev of their own.
In the control the file stays unreadable, so nobody watches it."""

import os
import signal
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from sandbox import BIN, agent, handle, init, now, ready, server, sh

PROGRAMS = {"new": f"{BIN}/spanclock", "old": f"{os.environ['LAST_RELEASE']}/build/bin/spanclock"}
PLACES = {"node": "", "pod": "mount --rbind /run/t/pod /dev &&"}
control = "control" in sys.argv


def set_marker(marker: int) -> None:
    with open("/run/t/node/vmclock0", "r+b") as device:
        device.write(struct.pack("<IIH6xQ", 0x4B4C4356, 4096, 1, marker).ljust(4096, b"\0"))


def refused() -> set[str]:
    return {
        f"{age} {place}"
        for age, program in PROGRAMS.items()
        for place, enter in PLACES.items()
        if sh(f"unshare -m sh -c '{enter} exec {program} now'").returncode
    } | ({"open handle"} if now(clock)[0] else set())


def eventually(holds: Callable[[], object]) -> bool:
    deadline = time.monotonic() + 30
    while not holds() and time.monotonic() < deadline:
        time.sleep(0.1)
    return time.monotonic() < deadline


def expect(wanted: set[str], when: str, soon: bool = False) -> None:
    if not (eventually(lambda: refused() == wanted) if soon else refused() == wanted):
        print(f"{when}, reads are refused for {sorted(refused())}, and not {sorted(wanted)}")
        sys.exit(1)


def disrupt(writer: subprocess.Popen[bytes], marker: int, stranded: set[str],
            watching: set[str]) -> None:
    writer.send_signal(signal.SIGSTOP)
    os.waitpid(writer.pid, os.WUNTRACED)
    set_marker(marker)
    expect(stranded | (set() if control else watching), f"after disruption {marker}")
    writer.send_signal(signal.SIGCONT)
    expect(stranded, f"once the agent has synced after disruption {marker}", soon=True)


def restart(writer: subprocess.Popen[bytes], new_page: bool) -> subprocess.Popen[bytes]:
    writer.terminate()
    writer.wait()
    if new_page:
        os.unlink("/run/spanclock/page")
    Path("agent.log").write_text("")
    writer = agent()
    eventually(lambda: "synced" in Path("agent.log").read_text())
    return writer


for folder in PLACES:
    sh(f"mkdir {folder}; touch {folder}/null; mount --bind /dev/null {folder}/null")
Path("node/vmclock0").touch(0o600)
set_marker(5)
assert sh("mount --rbind node /dev").returncode == 0
init()
sh("""sed -i '1i vmclock = "none"' c/servers/*/server.toml""")  # they stand for other machines
for name in ("s1", "s2", "s3"):
    server(name)
writer, clock = agent(), handle()
if not ready(clock) or refused():
    sys.exit(2)

if not control:
    os.chmod("node/vmclock0", 0o444)
    if not eventually(lambda: "now watching" in Path("agent.log").read_text()):
        sys.exit(2)
    time.sleep(0.1)  # the line comes just before the page
expect(set(), "after the adoption")
disrupt(writer, 6, stranded=set(), watching={"new node", "open handle"})
writer = restart(writer, new_page=False)
disrupt(writer, 7, stranded=set(), watching={"new node", "open handle"})

# As after a reboot. A page that begins with the device serves no reader that lacks it.
writer = restart(writer, new_page=True)
clock = handle()
stranded = set() if control else {"old pod", "new pod"}
expect(stranded, "on a page that began with the device", soon=True)
disrupt(writer, 8, stranded, watching={"new node", "old node", "open handle"})
print("every reader kept what it had")
