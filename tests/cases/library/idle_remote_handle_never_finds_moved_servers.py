"""Right: once faults end, time comes back with no operator (C37), and a function can stamp through
a remote handle alone (docs/api.md, "Programs with no agent").
Trigger: the seeds are names. While the handle is idle, as a function is between two calls, the
servers restart one at a time at new addresses, as the chart's pods do in each upgrade. The cluster
stays healthy and the names are right. `control`: the handle reads between restarts."""

import ctypes
import os
import sys
import time
from pathlib import Path

from sandbox import agent, handle, lib, ready, server, sh
from verdicts import verdict

addresses = {n: f"127.0.1.{n}" for n in (1, 2, 3)}


def publish():
    lines = [f"{address} s{n}.example\n" for n, address in addresses.items()]
    Path("hosts").write_text("127.0.0.1 localhost\n" + "".join(lines))


def healthy():
    for _ in range(60):
        if sh("spanclock status --check --timeout 2 --config c/admin.toml").returncode == 0:
            return
        time.sleep(0.5)
    print("could not set the scene: the cluster is not healthy")
    sys.exit(2)


def open_remote():
    remote = ctypes.c_void_p()
    if lib.spanclock_remote_open(None, ctypes.byref(remote), None, ctypes.c_uint64(0)):
        sys.exit(2)
    return remote


def stamp(remote):
    return lib.spanclock_remote_next_id(remote, ctypes.c_int64(10**9), (ctypes.c_int64 * 2)())


publish()
flags = " ".join(f"--server s{n},east,s{n}.example:{7330 + 10 * n}" for n in addresses)
if sh(f"mount --bind hosts /etc/hosts && spanclock init --dir c {flags}").returncode:
    sys.exit(2)
servers = {n: server(f"s{n}") for n in addresses}
agent()
if not ready(handle()):
    sys.exit(2)
healthy()
os.environ["SPANCLOCK_SEEDS"] = ",".join(f"s{n}.example:{7330 + 10 * n}" for n in addresses)
os.environ["SPANCLOCK_SITE"] = "east"
os.environ["SPANCLOCK_HOST_KEYS_FILE"] = "c/hosts/east/host.keys"
remote = open_remote()
if stamp(remote):
    sys.exit(2)
for n in addresses:
    servers[n].terminate()
    servers[n].wait()
    addresses[n] = f"127.0.2.{n}"
    publish()
    servers[n] = server(f"s{n}")
    time.sleep(2)
    healthy()
    for _ in range(20 if sys.argv[1:] == ["control"] else 0):
        stamp(remote)
        time.sleep(0.05)
errors = []
while len(errors) < 30 and (error := stamp(remote)):
    errors.append(error)
healthy()
verdict(
    len(errors) == 30,
    f"after the restarts {len(errors)} calls of 1 s failed in a row (errors {sorted(set(errors))});"
    f" a new handle gives error {stamp(open_remote())}; the cluster is healthy",
)
