"""`cluster up` on either side of a reboot in which the wall clock goes back."""
import json
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from local import BIN, cli, verdict

folder = Path(tempfile.mkdtemp(prefix="case-"))


def up():
    argv = [BIN / "spanclock", "cluster", "up", "--dir", folder, "--drift-ppm", "1"]
    return subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


def page_once_ready(process):
    if not process.stdout.readline().startswith("ready"):
        sys.exit(2)
    return json.loads((folder / "cluster.json").read_text())["hosts"][0]["page"]


def read(page):
    return json.loads(cli("now", "--json", "--page", page).stdout)


def runtime():
    number = int(re.search(r"id = (\d+)", (folder / "local.toml").read_text())[1])
    return Path(f"/dev/shm/spanclock-{number:016x}")


def reboot(back_s):
    """Keeps only the software clocks. world.py has their layout."""
    clocks = bytearray((runtime() / "clocks").read_bytes())
    for clock in range(64, len(clocks), 256):
        for wall in (clock + 64 + 56, clock + 64 + 96 + 56):
            (offset,) = struct.unpack_from("<q", clocks, wall)
            struct.pack_into("<q", clocks, wall, offset - back_s * 10**9)
    shutil.rmtree(runtime())
    runtime().mkdir()
    (runtime() / "clocks").write_bytes(clocks)


def play(back_s, reads_on_s=0, ending=signal.SIGTERM):
    process = up()
    try:
        page = page_once_ready(process)
        state = folder / "servers/s1/data/state"
        while time.time() - state.stat().st_mtime < 8:  # it is saved every 10 s
            time.sleep(0.1)
        before = read(page)
        process.send_signal(ending)
        process.wait()
        if reads_on_s:
            time.sleep(reads_on_s)
            if cli("now", "--page", page).returncode == 0:
                before = read(page)
        reboot(back_s)
        process = up()
        gap = (before["earliest_ns"] - read(page_once_ready(process))["latest_ns"]) / 1e9
        side = "below" if gap > 0 else "above"
        verdict(gap > 0, f"the first read is {abs(gap):.2f} s {side} the last before the reboot")
    finally:
        process.terminate()
        process.wait()
        shutil.rmtree(runtime(), ignore_errors=True)
        shutil.rmtree(folder)
