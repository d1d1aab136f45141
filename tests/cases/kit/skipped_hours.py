"""The reference of pulses.py, left with only its pulses, for which four hours can be skipped.

A preloaded library moves all clocks of that server and its chronyd, and UTC, on by 0.25 s after
each of the server's questions to chronyd."""

import ctypes
import mmap
import os
import random
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

import dates
import pulses
import references
from references import S

HOURS = (4 * 3600 + 60) * S
SKIPPED = r"""
#include <string.h>
static volatile long* skipped(void) {  /* so far, and the goal */
  static volatile long* by;
  if (!by) by = mmap(0, 16, PROT_READ | PROT_WRITE, MAP_SHARED, open("/run/t/skip", O_RDWR), 0);
  return by;
}
int rename(const char* from, const char* to) {
  NEXT(rename);
  if (strstr(to, ".reference") && skipped()[0] < skipped()[1]) skipped()[0] += 250000000;
  return next(from, to);
}
int ppoll(void* fds, unsigned long n, const struct timespec* t, const void* mask) {
  NEXT(ppoll);
  return next(fds, n, t && skipped()[0] < skipped()[1] ? &(struct timespec){0, 300000} : t, mask);
}
static void shift("""
OTHERS = r"""
  else if (id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_RAW || id == CLOCK_BOOTTIME ||
           id == CLOCK_MONOTONIC_COARSE) {
    const long ns = t->tv_sec * 1000000000 + t->tv_nsec + *skipped();
    *t = (struct timespec){ns / 1000000000, ns % 1000000000};
  }"""
Path("skip").write_bytes(bytes(16))
skipped = (ctypes.c_int64 * 2).from_buffer(mmap.mmap(os.open("skip", os.O_RDWR), 16))
Path("shim.c").write_text(
    dates.SHIM.replace("static void shift(", SKIPPED)
    .replace("open(SHIFT,", 'open("/run/t/shift",')
    .replace("ns + *by", "ns + all")
    .replace("  if (ns) *t", "  const long all = *by + *skipped();\n  if (ns) *t")
    .replace("COARSE) shift(t);", "COARSE) shift(t);" + OTHERS)
)
built = references.sh("rm shim.so && cc -O1 -shared -fPIC shim.c -o shim.so")
assert built.returncode == 0, built.stdout
away = threading.Event()


def receiver() -> None:
    out, last = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM), 0
    while True:
        time.sleep(0.001)
        second = (time.time_ns() + skipped[0]) // S * S
        if second == last or away.is_set():
            continue
        last = second
        with pulses.stepping:
            wall = second + references.wall_shift.value
            fraction = wall % S / S + random.gauss(0, 2e-6)
            sample = wall // S, wall % S // 1000, fraction, 1, 0, 0, 0x534F434B
            try:
                out.sendto(struct.pack("qqdiiii", *sample), "/run/t/pulses.sock")
            except OSError:
                pass


def skip() -> None:
    skipped[1] = HOURS
    # Its 58,000 questions take as long as the machine needs, so only a standstill ends this.
    while (so_far := skipped[0]) < HOURS:
        pulses.wait_until(lambda: skipped[0] > so_far)
    references.Truth.shift = skipped[0]
    # The skip has made a wrong offset of what the cluster knew, so that is withdrawn.
    time.sleep(3)
    for flags in "--no-utc", "--utc-references s1":
        command = f"spanclock settings set {flags} --config c/admin.toml"
        pulses.wait_until(lambda: references.sh(command).returncode == 0)
        time.sleep(2)


server = pulses.processes["s1"]
server.terminate()
server.wait()
shimmed = {**os.environ, "LD_PRELOAD": "/run/t/shim.so"}
subprocess.Popen(server.args, env=shimmed, stderr=subprocess.DEVNULL)
pulses.follow("server 127.0.1.1 minpoll 0 maxpoll 0")
threading.Thread(target=receiver, daemon=True).start()
pulses.wait_until(pulses.follows_pulses)
references.Truth.silent[0] = True
wrong, _, refused = references.watch(pulses.clock, 40)
pulses.wait_until(lambda: not wrong and refused < 5 and pulses.follows_pulses(), 0)
