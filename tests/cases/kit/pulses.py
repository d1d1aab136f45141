"""One reference, whose chronyd has a sound pulse per second beside its NTP server."""

import os
import random
import socket
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

import references
from references import S

CONF, LOG, HOSTS = Path("0.conf"), Path("restarted.log"), Path("hosts")
REFCLOCK = "refclock SOCK /run/t/pulses.sock poll 0 filter 1 prefer\n"
pulsing, stepping = threading.Event(), threading.Lock()


def receiver() -> None:
    """Tells chronyd what the wall clock read at the start of each true second, as gpsd does."""
    out = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    while pulsing.wait():
        second = (time.time_ns() // S + 1) * S
        time.sleep(max(second - time.time_ns(), 0) / S + 0.001)
        with stepping:
            wall = second + references.wall_shift.value
            fraction = wall % S / S + random.gauss(0, 2e-6)
            sample = wall // S, wall % S // 1000, fraction, 1, 0, 0, 0x534F434B
            try:
                out.sendto(struct.pack("qqdiiii", *sample), "/run/t/pulses.sock")
            except OSError:
                pass


def step_back() -> None:
    with stepping:
        references.wall_shift.value -= S


def tracking() -> bytes:
    """Empty if chronyd doesn't answer."""
    with socket.socket(type=socket.SOCK_DGRAM) as ask:
        ask.settimeout(0.2)
        ask.sendto(bytes([6, 1, 0, 0, 0, 33]).ljust(104, b"\0"), ("127.0.0.1", 7320))
        try:
            return ask.recv(200)
        except TimeoutError:
            return b""


def is_synchronized() -> bool:
    return tracking()[54:56] == bytes(2)


def follows_pulses() -> bool:
    return tracking()[28:31] == b"SOC"


def wait_until(test: Callable[[], bool], seconds: float = 30, pause_s: float = 0.1) -> None:
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            print("could not set the scene:", LOG.read_text())
            sys.exit(2)
        time.sleep(pause_s)


def stop() -> None:
    processes["c1"].terminate()
    processes["c1"].wait()


def start(*flags: str) -> None:
    shimmed = {**os.environ, "LD_PRELOAD": "/run/t/shim.so"}
    processes["c1"] = subprocess.Popen([*command, *flags], env=shimmed, stderr=LOG.open("a"))


def follow(sources: str) -> None:
    """Restarts chronyd with these lines, and the pulses. The name ntp.test is kept in HOSTS."""
    stop()
    rest = CONF.read_text().split("\n", 1)[1]
    Path("drift").write_text("0 1\n")  # chronyd takes no pulse until it knows its rate
    CONF.write_text(f"{sources}\n{REFCLOCK}dumpdir /run/t/dump\ndriftfile /run/t/drift\n{rest}")
    start()


def judge(seconds: int) -> NoReturn:
    wrong, worst, refused = references.watch(clock, seconds)
    print(
        f"in {seconds} s, reads missed UTC for {wrong:.1f} s, by up to {worst:.1f} ms, "
        f"and were refused for {refused:.1f} s; the references are {references.states()}"
    )
    sys.exit(1 if wrong else 0)


HOSTS.write_text("127.0.1.1 ntp.test\n")
assert references.sh("mount --bind hosts /etc/hosts").returncode == 0
references.Truth.dispersion = [0.005] * 3
clock, processes = references.bring_up("minpoll 0 maxpoll 0", references="s1", patience_s=30)
command = processes["c1"].args
threading.Thread(target=receiver, daemon=True).start()
