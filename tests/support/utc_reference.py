"""Gives a cluster from `spanclock cluster up` a reference for UTC."""

import contextlib
import itertools
import json
import os
import select
import signal
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path
from typing import Iterator

AHEAD_S = 8  # of the machine's wall clock
SOURCE_DATA = 15


def answer_as_chronyd(port: socket.socket) -> None:
    """Numbers of seconds have an exponent of 7 bits, above a coefficient of 25."""
    ahead, dispersion, interval = 25 << 25 | AHEAD_S, 1 << 12, 25 << 25 | 1
    for measured in itertools.count():
        request, server = port.recvfrom(104)
        reply = bytearray(b"\6\2\0\0\0\x21\0\5".ljust(104, b"\0"))
        reply[16:20] = request[8:12]
        fields = {60: int(time.time()), 68: ahead, 96: dispersion, 100: interval}
        if request[5] == SOURCE_DATA:  # the selected source, which it has just measured again
            reply[5], reply[7] = SOURCE_DATA, 3
            fields = {72: dispersion - measured % 16}
        for at, value in fields.items():
            struct.pack_into(">I", reply, at, value)
        port.sendto(reply, server)


def kill(pid: int) -> None:
    """Returns when the process has ended, and so has freed its ports and files."""
    with open(os.pidfd_open(pid), "rb") as ended:
        os.kill(pid, signal.SIGKILL)
        select.select([ended], [], [])


def stand_in_for_chronyd(config: Path) -> None:
    """Answers the server that next starts with this configuration."""
    port = socket.socket(type=socket.SOCK_DGRAM)
    port.bind(("127.0.0.1", 0))
    threading.Thread(target=answer_as_chronyd, args=[port], daemon=True).start()
    config.write_text(f'chronyd = "127.0.0.1:{port.getsockname()[1]}"\nleap_list = "none"\n'
                      + config.read_text())


@contextlib.contextmanager
def reference(program: Path, folder: Path) -> Iterator[None]:
    """Restarts the first server with a stand-in for chronyd, and waits until hosts read UTC."""
    cluster = json.loads((folder / "cluster.json").read_text())
    first = cluster["servers"][0]
    stand_in_for_chronyd(folder / "servers" / first["name"] / "server.toml")
    subprocess.run([program, "settings", "set", "--utc-references", first["name"], "--config",
                    cluster["admin_config"]], stdout=subprocess.DEVNULL, check=True)
    kill(first["pid"])
    with subprocess.Popen(first["argv"], stderr=subprocess.DEVNULL) as server:
        try:
            deadline = time.monotonic() + 60
            for host in cluster["hosts"]:
                while subprocess.run([program, "now", "--utc", "--page", host["page"]],
                                     capture_output=True).returncode != 0:
                    if time.monotonic() > deadline:
                        raise TimeoutError("no host reads UTC")
                    time.sleep(0.05)
            yield
        finally:
            server.terminate()
