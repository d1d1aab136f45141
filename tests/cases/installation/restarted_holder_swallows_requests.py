"""Right: the holder of ports may restart beside its daemon, and hosts and commands are still served
(C7, O5, docs/security.md#ports).
Trigger: each `address` is the machine's own name, which Debian's /etc/hosts resolves to 127.0.1.1,
so the server listens on every address. The holders are restarted, as after an upgrade of libc. The
control leaves them alone."""

import os
import subprocess
import sys
import time
from pathlib import Path

if "SC_INSIDE" not in os.environ:  # its ports are held on every address
    os.environ["SC_INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-nm", sys.executable, *sys.argv])

from world import BIN, MS, World, until, verdict  # noqa: E402

PORTS = {"s1": 7340, "s2": 7350, "s3": 7360}


def sh(*words: str | Path) -> None:
    subprocess.run(words, check=True)


def hosts_file(world: World, own: str | None) -> Path:
    path = world.dir / f"hosts-{own}"
    path.write_text("".join(f"{'127.0.1.1' if s == own else '10.1.0.1'} {s}\n" for s in PORTS))
    return path


sh("ip", "link", "set", "lo", "up")
sh("ip", "address", "add", "10.1.0.1/32", "dev", "lo")
with World() as world:
    sh("mount", "--bind", hosts_file(world, None), "/etc/hosts")
    flags = [f"--server={s},east,{s}:{port}" for s, port in PORTS.items()]
    assert world.cli("init", "--dir", world.dir / "prod", *flags).returncode == 0
    for s in PORTS:
        config = world.dir / f"prod/servers/{s}/server.toml"
        config.write_text("reply_threads = 1\n" + config.read_text())  # or one host in N is hit
        world.argv[f"holder-{s}"] = [BIN / "spanclock", "hold-ports", config]
        world.argv[s] = [
            *("unshare", "-m", "sh", "-c"),
            'mount --bind "$0" /etc/hosts && SPANCLOCK_PORTS_HELD=1 exec "$@"',
            *(hosts_file(world, s), BIN / "spanclock-server", "--config", config),
            *("--note-dir", world.shm),
        ]
    holders = [f"holder-{s}" for s in PORTS]
    world.start(*holders)
    until(lambda: Path("/proc/net/udp6").read_text().count("\n") > 6, 30, "no ports are held")
    world.start(*PORTS)
    world.admin("found")
    world.host("h1", "east")
    world.healthy()
    if "control" not in sys.argv:
        world.kill(*holders)
        world.start(*holders)
    time.sleep(20)  # a host that gets no reply is then 7 ms wide

    def half_width() -> float:
        earliest, latest = world.now("h1")
        return float(latest - earliest) / 2 / MS

    served = until(lambda: half_width() < 5 and not world.admin("status", "--check").returncode, 20)
    verdict(not served, f"all are served: {served}; the half-width is {half_width():.2f} ms")
