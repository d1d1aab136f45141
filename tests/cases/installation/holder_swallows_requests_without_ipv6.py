"""Right: under the systemd units, servers with `listen = "0.0.0.0:PORT"` serve hosts and commands,
as those of 0.5.0 did (C7, O25).
Trigger: the kernel has no IPv6 (ipv6.disable=1), for which a seccomp filter stands in: a socket of
that family fails with EAFNOSUPPORT. The control has no IPv6 either, but runs no holder."""

import ctypes
import errno
import os
import socket
import struct
import subprocess
import sys
from pathlib import Path

if "SC_INSIDE" not in os.environ:  # its ports are held on every address
    os.environ["SC_INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])

from world import BIN, World, until, verdict  # noqa: E402

PORTS = {"s1": 7340, "s2": 7350, "s3": 7360}


def do_without_ipv6() -> None:
    call = {"x86_64": 41, "aarch64": 198}[os.uname().machine]
    steps = [(0x20, 0, 0, 0), (0x15, 0, 3, call), (0x20, 0, 0, 16), (0x15, 0, 1, socket.AF_INET6)]
    steps += [(6, 0, 0, 0x50000 | errno.EAFNOSUPPORT), (6, 0, 0, 0x7FFF0000)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *one) for one in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    assert ctypes.CDLL(None).prctl(22, 2, program) == 0


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
do_without_ipv6()
with World() as world:
    flags = [f"--server={s},east,127.0.0.1:{port}" for s, port in PORTS.items()]
    assert world.cli("init", "--dir", world.dir / "prod", *flags).returncode == 0
    for s, port in PORTS.items():
        config = world.dir / f"prod/servers/{s}/server.toml"
        config.write_text(f'listen = "0.0.0.0:{port}"\n' + config.read_text())
        world.argv[s] = ["env", "SPANCLOCK_PORTS_HELD=1", BIN / "spanclock-server"]
        world.argv[s] += ["--config", config, "--note-dir", world.shm]
        world.argv[f"holder-{s}"] = [BIN / "spanclock", "hold-ports", config]
        if "control" not in sys.argv:
            world.start(f"holder-{s}")
    until(lambda: Path("/proc/net/udp").read_text().count("\n") > 6, 30, "no ports are held")
    world.start(*PORTS)
    found = world.admin("found").returncode
    hosts = [f"h{n}" for n in range(10)]
    for host in hosts:
        world.host(host, "east")
    until(lambda: all(map(world.now, hosts)), 20)
    unserved = sum(not world.now(host) for host in hosts)
    check = world.admin("status", "--check", "--servers-only").returncode
    print(f"found exits {found}, and status --check {check}")
    verdict(unserved, f"{unserved} of 10 hosts get no time")
