"""Right: a server whose disk can't save still starts, keeps its vote and gives time (C32, C35), as
it does if its data folder has mode 0700.
Trigger: the folder has mode 2770, as the chart's fsGroup makes it, and its file system goes
read-only. Then the server restarts. In the control the folder has mode 0700."""
import ctypes
import subprocess
import sys
from time import sleep

from net import Net, until, verdict

CLONE_NEWNS = 0x20000


def mount(*words):
    if subprocess.call(["mount", *words]):
        sys.exit(2)


if ctypes.CDLL(None).unshare(CLONE_NEWNS):
    sys.exit(2)
mount("--make-rprivate", "/")
with Net([3], hosts=1, direct=True, remote=False, burst=0) as n:
    data = n.state("a1").parent
    data.chmod(0o700 if "control" in sys.argv else 0o2770)
    n.up()
    n.finish()
    n.kill("a1")
    mount("--bind", "-o", "ro", data, data)
    try:
        n.start("a1")
        sleep(3)
        status = n.procs["a1"].poll()
        whole = status is None and until(n.whole, 10)
        said = (n.D / "a1.log").read_text().splitlines()[-1]
        n.kill("a1")
    finally:
        subprocess.call(["umount", data])
    verdict(not whole, "it follows" if whole else f"its exit status is {status}: {said}")
