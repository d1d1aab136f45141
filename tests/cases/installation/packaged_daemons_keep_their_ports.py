"""Right: a local user with no key can neither keep a server from giving time, nor answer in place
of an agent's NTP (S2).
Trigger: the daemons run as their systemd units say. While they are down, the user `nobody` tries to
bind their ports. One server listens on every address. The control binds nothing."""

import contextlib
import os
import re
import socket
import subprocess
import sys
from pathlib import Path

if "SC_INSIDE" not in os.environ:  # its ports are held on every address
    os.environ["SC_INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])

from world import BIN, World, until, verdict  # noqa: E402


def setting(unit: str, name: str) -> str:
    return str(re.findall(f"(?m)^{name}=(.*)", Path("packaging/systemd", unit).read_text())[0])


def hold(world: World, config: Path) -> None:
    program, *words = setting("spanclock-ports@.service", "ExecStart").split()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as systemd:
        systemd.bind("\0systemd")
        systemd.settimeout(20)
        world.procs[f"holder of {config}"] = subprocess.Popen(
            [BIN / program, *words[:-1], config], env={**os.environ, "NOTIFY_SOCKET": "@systemd"}
        )
        assert systemd.recv(100) == b"READY=1"


def taken_by_nobody(address: tuple[str, int]) -> list[socket.socket]:
    taken = []
    os.seteuid(65534)
    for option in (socket.SO_BROADCAST, socket.SO_REUSEADDR, socket.SO_REUSEPORT):
        one = socket.socket(type=socket.SOCK_DGRAM)
        one.setsockopt(socket.SOL_SOCKET, option, 1)
        with contextlib.suppress(OSError):
            one.bind(address)
            taken.append(one)
    os.seteuid(0)
    return taken


def serves_ntp() -> bool:
    with socket.socket(type=socket.SOCK_DGRAM) as client, contextlib.suppress(TimeoutError):
        client.settimeout(0.2)
        client.sendto(b"\x23".ljust(48, b"\0"), NTP)
        return bool(client.recv(100))
    return False


NTP = "127.0.0.1", 7400
SERVERS = {"s1": ("127.0.0.1", 7340), "s2": ("127.0.0.1", 7350)}
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
variable, value = setting("ports.conf", "Environment").split("=")
os.environ[variable] = value
with World() as world:
    world.software_clocks()
    flags = [f"--server={name},east,{ip}:{port}" for name, (ip, port) in SERVERS.items()]
    world.cli("init", "--dir", world.dir / "prod", *flags)
    lines = {
        "servers/s1/server.toml": "",
        "servers/s2/server.toml": 'listen = "[::]:7350"\nreply_threads = 1\n',
        "hosts/east/agent.toml": f'ntp = "{NTP[0]}:{NTP[1]}"\n',
    }
    for path, line in lines.items():
        config = world.dir / "prod" / path
        config.write_text(line + config.read_text())
        hold(world, config)
    for name in SERVERS:
        config = world.dir / "prod/servers" / name / "server.toml"
        with config.open("a") as file:  # or the agent would serve no NTP beside it
            file.write(f'[testing]\nsoftware_clock = "{world.shm}/clocks#{world.number(name)}"\n')
        world.argv[name] = [BIN / "spanclock-server", "--config", config, "--note-dir", world.shm]
    world.start(*SERVERS)
    world.admin("found")
    world.host("h1", "east")
    world.healthy()

    world.kill(*SERVERS, "h1")
    ports = [NTP, *[(ip, port + n) for ip, port in SERVERS.values() for n in (0, 1)]]
    taken = [] if "control" in sys.argv else [one for at in ports for one in taken_by_nobody(at)]
    world.start(*SERVERS)
    world.host("h2", "east")
    works = until(lambda: world.now("h2") and serves_ntp() and world.status().get("steerer"), 20)
    verdict(taken or not works, f"nobody bound {len(taken)} ports; a new host is served: {works}")
