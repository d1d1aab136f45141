"""Runs the importing script in network, mount and process namespaces of its own."""

import ctypes
import os
import subprocess
import sys

from verdicts import watch_for_crash

if "SC_INSIDE" not in os.environ:  # own network, mounts and process ids: nothing outlives this
    os.environ["SC_INSIDE"] = "1"
    os.execvp(
        "unshare", ["unshare", "-Urnmpf", "--mount-proc", "--kill-child", sys.executable, *sys.argv]
    )
ROOT = os.getcwd()
BIN = os.path.abspath("build/bin")
lib = ctypes.CDLL(os.path.abspath("build/lib/libspanclock.so"))


def sh(command):
    return subprocess.run(
        command, shell=True, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )


os.environ["PATH"] = BIN + ":/usr/sbin:" + os.environ["PATH"]
assert (
    sh("ip link set lo up && mount -t tmpfs none /run && mkdir /run/spanclock /run/t").returncode
    == 0
)
os.chdir("/run/t")


def start(*argv, log="log"):
    return watch_for_crash(subprocess.Popen(argv, stderr=open(log, "a")))


def server(name):
    return start("spanclock-server", "--config", f"c/servers/{name}/server.toml", log=name + ".log")


def agent(*more):
    return start("spanclock-agent", "--config", "c/hosts/east/agent.toml", *more, log="agent.log")


def init(addresses=("127.0.0.1:7340", "127.0.0.2:7350", "127.0.0.3:7360")):
    flags = " ".join(f"--server 's{n + 1},east,{a}'" for n, a in enumerate(addresses))
    return sh(f"spanclock init --dir c {flags}")


def handle(page="/run/spanclock/page"):
    clock = ctypes.c_void_p()
    assert lib.spanclock_open(page.encode(), ctypes.byref(clock)) == 0
    return clock


def now(clock):
    span = (ctypes.c_int64 * 2)()
    return lib.spanclock_now(clock, span), span[0], span[1]


def ready(clock, seconds=15):
    if not os.path.exists("founded"):  # a build without this command founds by itself
        sh("touch founded; spanclock found --config c/admin.toml")
    return lib.spanclock_wait_ready(clock, ctypes.c_int64(int(seconds * 1e9))) == 0
