"""Right: under the systemd units a daemon's ports are held, also while it is down, so a local user
can't keep a server from starting (S2, docs/security.md#ports).
Trigger: the holder is restarted while the server runs, as after an upgrade of its program or of
libc. Later the server crashes, and `nobody` binds its port. The control leaves the holder alone."""

import contextlib
import os
import socket
import subprocess
import sys
import time

if "SC_INSIDE" not in os.environ:  # its ports are held on every address
    os.environ["SC_INSIDE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])

from world import BIN, World, verdict  # noqa: E402

subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
HOLDERS_ENVIRONMENT = dict(os.environ)
os.environ["SPANCLOCK_PORTS_HELD"] = "1"
with World() as world:
    flags = "--server=s1,east,127.0.0.1:7340", "--unmasked-site=east"
    world.cli("init", "--dir", world.dir / "prod", *flags)
    config = world.dir / "prod/servers/s1/server.toml"

    def hold() -> subprocess.Popen[bytes]:
        words = [BIN / "spanclock", "hold-ports", config]
        world.procs["holder"] = subprocess.Popen(words, env=HOLDERS_ENVIRONMENT)
        time.sleep(2)
        return world.procs["holder"]

    holder = hold()
    world.argv["s1"] = [BIN / "spanclock-server", "--config", config, "--note-dir", world.shm]
    world.start("s1")
    if world.admin("found").returncode != 0:
        sys.exit(2)
    if "control" not in sys.argv:
        holder.terminate()
        holder.wait()
        holder = hold()
    world.kill("s1")
    taken = False
    os.seteuid(65534)
    with socket.socket(type=socket.SOCK_DGRAM) as one, contextlib.suppress(OSError):
        one.bind(("127.0.0.1", 7340))
        taken = True
    os.seteuid(0)
    verdict(taken, f"the holder's exit status is {holder.poll()}; nobody bound the port: {taken}")
