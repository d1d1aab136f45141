"""Right: after VMClock has announced a migration, a read is refused until the next sync (C24).
Trigger: the agent has watched the device since boot, and a reader in a container can't open it.
The device announces a migration, and the reader runs before the agent does. In the control the
container has the device."""

import os
import signal
import struct
import sys
from pathlib import Path

from sandbox import agent, handle, init, ready, server, sh
from verdicts import verdict

PLACE = "node" if "control" in sys.argv else "pod"


def set_marker(marker: int) -> None:
    with open("/run/t/node/vmclock0", "r+b") as device:
        device.write(struct.pack("<IIH6xQ", 0x4B4C4356, 4096, 1, marker).ljust(4096, b"\0"))


def reads_in(place: str) -> bool:
    inside = f"mount --rbind /run/t/{place} /dev && exec spanclock now"
    return not sh(f"unshare -m sh -c '{inside}'").returncode


for folder in ("node", "pod"):
    sh(f"mkdir {folder}; touch {folder}/null; mount --bind /dev/null {folder}/null")
Path("node/vmclock0").touch(0o444)
set_marker(5)
if sh("mount --rbind node /dev").returncode:
    sys.exit(2)
init()
sh("""sed -i '1i vmclock = "none"' c/servers/*/server.toml""")  # they stand for other machines
for name in ("s1", "s2", "s3"):
    server(name)
writer = agent()
if not ready(handle()):
    sys.exit(2)
before = reads_in(PLACE)
writer.send_signal(signal.SIGSTOP)
os.waitpid(writer.pid, os.WUNTRACED)
set_marker(6)
if reads_in("node"):
    sys.exit(2)
after = reads_in(PLACE)
verdict(after, f"the container {'reads' if before else 'is refused'} before the migration, and"
        f" {'reads' if after else 'is refused'} after it")
