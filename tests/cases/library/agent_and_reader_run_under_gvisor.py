"""Right: under gVisor, whose counter follows the machine's slews, an agent refuses to start and
names the remedy. Told that slews are small, it syncs, its reads are in order with those outside,
and it stops on SIGTERM. Reads go on after that.
Trigger: gVisor, whose coarse clocks are its fine ones. In the control the same runs without it."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from sandbox import BIN, agent, handle, init, now, ready, server

# Debian's gVisor has no boot id, so it gets one as a container may.
BOOT_ID = """mount -t tmpfs none /proc/sys/kernel; mkdir /proc/sys/kernel/random
echo 12345678-1234-1234-1234-123456789012 >/proc/sys/kernel/random/boot_id"""
# Each line of input gets one of output: a read, after the command in that line.
INSIDE = """mount -t tmpfs none /mnt
agent="spanclock-agent --data-dir /mnt/d --page /mnt/page --config /run/t/c/hosts/east"
echo $(timeout 10 $agent/agent.toml 2>&1 | grep -c slews_within_oscillator_ppm)
$agent/declared.toml &
while read -r command; do
  eval "$command"
  echo $(timeout -s KILL 20 spanclock now --page /mnt/page | awk '/^(earl|late)/ {print $3}')
done"""

init()
for name in ("s1", "s2", "s3"):
    server(name)
agent()
outside = handle()
if not ready(outside):
    sys.exit(2)
usual = Path("c/hosts/east/agent.toml").read_text()
Path("c/hosts/east/declared.toml").write_text(f"slews_within_oscillator_ppm = true\n{usual}")
Path("config.json").write_text(json.dumps({
    "ociVersion": "1.0.0",
    "root": {"path": "/", "readonly": True},
    "process": {"args": ["/bin/sh", "-c", f"{BOOT_ID}\n{INSIDE}"], "cwd": "/",
                "env": [f"PATH={BIN}:/usr/bin:/bin"],
                "capabilities": dict.fromkeys(
                    ["bounding", "effective", "permitted"], ["CAP_SYS_ADMIN", "CAP_DAC_OVERRIDE"])},
}))
FLAGS = "--root /run/t/runsc --ignore-cgroups --platform=ptrace --network=host run box"
command = ["sh", "-c", INSIDE] if "control" in sys.argv else [os.environ["GVISOR"], *FLAGS.split()]
inside = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def wrong(why: str) -> None:
    print(why)
    sys.exit(1)


def read_inside(after: str = "") -> bool:
    """Whether it gave a span."""
    assert inside.stdin and inside.stdout
    before = now(outside)
    print(after, file=inside.stdin, flush=True)
    line = inside.stdout.readline()
    later = now(outside)
    if not line and after:
        wrong("the agent did not stop cleanly")
    if not line:
        print("could not set the scene: the sandbox has ended")
        sys.exit(2)
    span = [int(word) for word in line.split()]
    if span and (before[0] or later[0] or before[1] > span[1] or span[0] > later[2]):
        wrong(f"{span} is out of order between {before} and {later}")
    return bool(span)


assert inside.stdout
if inside.stdout.readline() == ("1\n" if "control" in sys.argv else "0\n"):
    wrong("the agent must refuse to start under gVisor, and only there")
deadline = time.monotonic() + 60
while not read_inside():
    if time.monotonic() > deadline:
        wrong("no read has given a span")
    time.sleep(0.1)
if refused := sum(not read_inside() for _ in range(20)):
    wrong(f"{refused} of 20 reads were refused")
if not read_inside("kill $!; wait $! || exit"):
    wrong("the read after the agent's end was refused")
print("all reads were in order, and the agent stopped")
