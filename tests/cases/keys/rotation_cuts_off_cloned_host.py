"""Right: `key rotate use` and `retire` refuse while a host lags (S9).

Trigger: the host that misses the new files has the name, page and machine id of one that gets them,
as machines from one image do, and `hosts` lists the two as a `duplicate`. In the control they have
different names.
"""

import json
import shutil
import signal
import subprocess
import sys
import time

from world import BIN, World, until, verdict

control = sys.argv[1:] == ["control"]

with World() as world:
    world.init({"s1": "east", "s2": "east", "s3": "east"})
    world.start("s1", "s2", "s3")
    files = world.dir / "prod/hosts/east"
    for host in ("kept", "missed"):
        # A folder for each stands for its machine, so that both call their page the same.
        machine = shutil.copytree(files, world.shm / host, ignore=shutil.ignore_patterns("*.new"))
        argv = [BIN / "spanclock-agent", "--config", "agent.toml", "--page", "page"]
        argv += ["--name", host if control else "image"]
        argv += ["--listen", f"{world.real}.{world.number(host)}:0"]
        world.procs[host] = subprocess.Popen(argv, cwd=machine, stderr=subprocess.DEVNULL)

    def states():
        listing = world.admin("hosts", "--all", "--json").stdout or '{"hosts": []}'
        return [host["state"] for host in json.loads(listing)["hosts"]]

    def healthy(host):
        return world.cli("health", "--page", world.shm / host / "page").returncode == 0

    wanted = ["ok", "ok"] if control else ["duplicate"]
    until(lambda: states() == wanted, 25, "the hosts are not listed as expected")
    for step in ("add", "use", "retire"):
        done = world.cli("key", "rotate", step, "--dir", world.dir / "prod", "--timeout", 15)
        if done.returncode == 1:
            verdict(not healthy("missed"), f"`{step}` refused: {done.stderr.splitlines()[0]}")
        if done.returncode != 0:
            print("could not set the scene:", done.stderr)
            sys.exit(2)
        shutil.copy(files / "host.keys", world.shm / "kept")
        world.signal(signal.SIGHUP, "s1", "s2", "s3", "kept")
        time.sleep(5)
    verdict(
        True,
        f"all three steps exited 0; healthy: the host with the files {healthy('kept')},"
        f" the other {healthy('missed')}",
    )
