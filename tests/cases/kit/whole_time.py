"""A reference whose chronyd has a receiver of the whole time, and its server's first start."""

import os
import random
import socket
import struct
import subprocess
import sys
import threading
import time

import pulses
import references

WHOLE = "refclock SOCK /run/t/whole.sock poll 0 filter 1 refid SOCW\n"


def receiver() -> None:
    """Tells chronyd twice a second that the wall clock is right."""
    out = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    while True:
        time.sleep(0.5)
        seconds, micros = divmod(time.time_ns() // 1000, 10**6)
        sample = seconds, micros, random.gauss(0, 2e-6), 0, 0, 0, 0x534F434B
        try:
            out.sendto(struct.pack("qqdiiii", *sample), "/run/t/whole.sock")
        except OSError:
            pass


def start_server_afresh(beside: str, forget: bool) -> None:
    pulses.wait_until(pulses.follows_pulses)
    server = pulses.processes["s1"]
    server.kill()
    server.wait()
    if forget:
        references.forget_measurements()
    shimmed = {**os.environ, "LD_PRELOAD": "/run/t/shim.so"}
    pulses.processes["s1"] = subprocess.Popen(server.args, env=shimmed, stderr=subprocess.DEVNULL)
    began = time.monotonic()
    while references.states() != ["good"]:
        if time.monotonic() > began + 20:
            print(f"20 s after its start beside {beside}, the reference is {references.states()}")
            sys.exit(1)
        time.sleep(0.2)
    print(f"beside {beside}, the reference was good after {time.monotonic() - began:.1f} s")


def follow_receiver(sources: str = "") -> None:
    """Restarts chronyd with the receiver and these lines, in place of `pulses.follow`'s sources."""
    pulses.stop()
    pulses.CONF.write_text(WHOLE + sources + pulses.CONF.read_text().split("\n", 2)[2])
    threading.Thread(target=receiver, daemon=True).start()
    pulses.start()
