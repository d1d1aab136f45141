"""Right: in Python, Ctrl-C ends a wait (L45), so also a remote read that waits for servers.
Trigger: the servers are silent, and the read has a timeout of a minute. The control waits on a
local clock instead."""

import shutil
import signal
import subprocess
import sys
import sysconfig
import time
from pathlib import Path

import world as toolkit

REMOTE = "clock = spanclock.RemoteClock(sys.argv[1]); print(flush=True); clock.now(60)"
LOCAL = "clock = spanclock.Clock(sys.argv[2]); print(flush=True); clock.wait_ready(60)"

with toolkit.World() as world:
    lib = Path("build/lib").resolve()
    shutil.copytree("bindings/python/spanclock", world.dir / "spanclock")
    flags = ["-Iinclude", "-I" + sysconfig.get_paths()["include"], f"-L{lib}", f"-Wl,-rpath,{lib}"]
    module = world.dir / "spanclock/_native.abi3.so"
    source = "bindings/python/native.c"
    if subprocess.call(["cc", "-shared", "-fPIC", *flags, source, "-lspanclock", "-o", module]):
        sys.exit(2)
    world.init({"s1": "east"})
    program = "import signal, sys, spanclock; signal.signal(2, signal.default_int_handler); "
    program += LOCAL if sys.argv[1:] == ["control"] else REMOTE
    reader = world.procs["reader"] = subprocess.Popen(
        [sys.executable, "-c", program, "prod/hosts/east/agent.toml", world.shm / "page"],
        cwd=world.dir,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    reader.stdout.readline()
    time.sleep(1)
    if reader.poll() is not None:
        sys.exit(2)
    reader.send_signal(signal.SIGINT)
    ended = toolkit.until(lambda: reader.poll() is not None, 10)
toolkit.verdict(not ended, "Ctrl-C ended the call" if ended else "10 s after Ctrl-C it still waits")
