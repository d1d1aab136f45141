"""Right: a rolling upgrade refuses no read (docs/upgrades.md), and a reference waits for chronyd's
next poll only at its server's first start since the boot (docs/utc.md).
Trigger: three references of the last release are upgraded in turn by the manual. Their chronyds
run on, and poll every 32 s. refuse_ms is 6, to stand in for the default with a poll of 1024 s. The
control restarts them on the last release."""

import os
import socket
import subprocess
import sys
import time

import references
import sandbox

OLD = os.environ["LAST_RELEASE"] + "/build/bin"
NEXT = OLD if sys.argv[1:] == ["control"] else sandbox.BIN


def last_update():
    with socket.socket(type=socket.SOCK_DGRAM) as ask:
        ask.settimeout(2)
        ask.sendto(bytes([6, 1, 0, 0, 0, 33]).ljust(104, b"\0"), ("127.0.0.1", 7322))
        return ask.recv(200)[56:68]


def init():
    flags = " ".join(f"--server s{n},east,127.0.0.{n}:{7330 + 10 * n}" for n in (1, 2, 3))
    assert sandbox.sh(f"spanclock init --dir c --refuse-ms 6 {flags}").returncode == 0


os.environ["PATH"] = OLD + ":" + os.environ["PATH"]
references.init = init
clock, processes = references.bring_up("iburst minpoll 5 maxpoll 5")
time.sleep(8)
before = last_update()
while last_update() == before:
    time.sleep(0.05)
time.sleep(1.5)
for name in ("s1", "s2", "s3"):
    processes[name].terminate()
    processes[name].wait()
    config = f"c/servers/{name}/server.toml"
    subprocess.Popen([NEXT + "/spanclock-server", "--config", config], stderr=subprocess.DEVNULL)
    for _ in range(100):
        time.sleep(0.2)
        if sandbox.sh("spanclock status --check --config c/admin.toml").returncode == 0:
            break
    else:
        print("could not set the scene: the check does not pass")
        sys.exit(2)
said = references.states()
wrong, _, refused = references.watch(clock, 32)
print(f"`status --check` passed with references {said}; UTC was then refused for {refused:.1f} s")
sys.exit(1 if wrong or refused else 0)
