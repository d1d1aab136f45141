"""Plays a shell script in an emulated machine with a real Linux kernel, whose clocks it may set.

The machine has no network. Its clocks count its instructions, and skip the time in which it is
idle. So nothing that the real machine does meanwhile can make one of its processes late."""

import json
import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NoReturn

ROOT = Path.cwd()
GUEST_ROOT = Path(os.environ["GUEST_ROOT"])  # has two of Debian's kernels, busybox and QEMU
PROGRAMS = [ROOT / f"build/bin/spanclock{kind}" for kind in ("", "-agent", "-server")]

# `cluster [LINE]` ends the last cluster and founds another, with that line in agent.toml. It sets
# $agent, $s1 and $servers to process ids. emulated.c describes `guest`.
PRELUDE = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc p /proc; mount -t sysfs s /sys; mount -t devtmpfs d /dev; mount -t tmpfs t /run
ip link set lo up
sleep 3  # the kernel settles on a clock source
say() { echo "said $1: $2"; }
cluster() {
  kill -KILL $agent $servers 2>/dev/null; wait
  rm -rf /run/*; mkdir /run/spanclock; cd /run
  spanclock init --dir c --server s1,east,127.0.0.1:7340 --server s2,east,127.0.0.2:7350 \\
    --server s3,east,127.0.0.3:7360 >/dev/null
  sed -i "1i ${1:-#}" c/hosts/east/agent.toml
  servers=
  for name in s3 s2 s1; do
    spanclock-server --config c/servers/$name/server.toml 2>$name.log &
    s1=$!; servers="$servers $!"
  done
  spanclock-agent --config c/hosts/east/agent.toml 2>agent.log &
  agent=$!
  spanclock found --config c/admin.toml >/dev/null; sleep 3
  spanclock now >/dev/null || { tail *.log; poweroff -f; }
}
"""


def give_up(why: str) -> NoReturn:
    print(f"could not set the scene: {why}")
    sys.exit(2)


def kernels() -> list[Path]:
    """The oldest comes first."""
    found = sorted(GUEST_ROOT.glob("boot/vmlinuz-*"))
    if not found:
        give_up(f"no kernel in {GUEST_ROOT}; run .ci/run case_tools")
    return found


def pack(folder: Path, script: str, programs: Sequence[Path]) -> Path:
    image = folder / "image"
    for name in ("bin", "proc", "sys", "dev", "run"):
        (image / name).mkdir(parents=True)
    for program in programs:
        subprocess.run(["strip", "-o", image / "bin" / program.name, program], check=True)
    subprocess.run(
        ["cc", "-O2", f"-I{ROOT}/include", Path(__file__).with_suffix(".c"), f"-L{ROOT}/build/lib",
         "-lspanclock", f"-Wl,-rpath,{ROOT}/build/lib", "-o", image / "bin/guest"], check=True)
    linked = subprocess.run(["ldd", *(image / "bin").iterdir()], text=True, capture_output=True)
    for library in set(re.findall(r"(/\S+) \(0x", linked.stdout)):
        copy = image / library.lstrip("/")
        copy.parent.mkdir(parents=True, exist_ok=True)
        subprocess.run(["strip", "-o", copy, library], check=True)
        copy.chmod(0o755)
    shutil.copy(GUEST_ROOT / "bin/busybox", image / "bin")
    (image / "init").write_text(f"{PRELUDE}{script}\nsay end 0\npoweroff -f\n")
    (image / "init").chmod(0o755)
    subprocess.run("find . | bin/busybox cpio -o -H newc >../image.cpio", shell=True, cwd=image,
                   check=True, capture_output=True)
    return folder / "image.cpio"


def wake_from_suspends(monitor: socket.socket) -> None:
    """Until the machine is off. Each lasts long enough for its battery-backed clock to show it."""
    monitor.sendall(b'{"execute": "qmp_capabilities"}')
    for line in monitor.makefile():
        if json.loads(line).get("event") == "SUSPEND":
            time.sleep(2.5)
            monitor.sendall(b'{"execute": "system_wakeup"}')


def play(script: str, kernel: Path | None = None,
         programs: Sequence[Path] = PROGRAMS) -> dict[str, list[int]]:
    """Gives the numbers of each `say NAME "NUMBERS"` in the script."""
    with tempfile.TemporaryDirectory() as name, socket.socket(socket.AF_UNIX) as listener:
        folder = Path(name)
        listener.bind(f"{folder}/qmp")
        listener.listen()
        listener.settimeout(60)
        with subprocess.Popen([
            GUEST_ROOT / "usr/bin/qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-m", "256",
            "-icount", "shift=0,sleep=off", "-nodefaults", "-display", "none", "-no-reboot",
            "-serial", f"file:{folder}/console", "-qmp", f"unix:{folder}/qmp",
            "-kernel", kernel or kernels()[0], "-initrd", pack(folder, script, programs),
            "-append", "console=ttyS0 quiet panic=-1 mitigations=off spanclock_guest=1",
        ]):
            wake_from_suspends(listener.accept()[0])
        console = (folder / "console").read_text(errors="replace")
    print(console)
    said = {name: [int(word) for word in words.split()]
            for name, words in re.findall(r"(?m)^said (.+): ([-\d ]+)$", console)}
    if said.pop("end", None) is None:
        give_up("the script did not reach its end")
    return said
