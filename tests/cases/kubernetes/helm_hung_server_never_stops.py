"""Right: in the chart, "a server that is not ready itself stops within seconds"
(docs/kubernetes.md "One server at a time"), so deleting its pod replaces it.
Trigger: one follower's fsync never returns (a preloaded library holds it), as with a hung network
volume. The case then does what a kubelet does: the chart's preStop hook, SIGTERM, and SIGKILL only
after the chart's grace period. The control leaves the disk alone."""

import os
import re
import subprocess
import sys
import time

from world import World, until, verdict

PATIENCE = 15
# Not by strace, whose hold on a thread outlasts even SIGKILL.
HANG = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  while (access(getenv("HUNG"), F_OK) == 0) sleep(1);
  return syscall(SYS_fsync, fd);
}
"""
chart = subprocess.run(
    [os.environ["HELM"], "template", "clock", "packaging/helm/spanclock"],
    capture_output=True,
    text=True,
    check=True,
).stdout
grace = max(map(int, re.findall(r"terminationGracePeriodSeconds: (\d+)", chart)), default=30)
control = sys.argv[1:] == ["control"]
with World() as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    shim, hung = w.dir / "hang.so", w.dir / "hung"
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim]
    subprocess.run(build, input=HANG.encode(), check=True)
    w.argv["s3"][:0] = ["env", f"LD_PRELOAD={shim}", f"HUNG={hung}"]
    w.start("s1", "s2", "s3")
    w.healthy()
    if w.admin("steer", "transfer", "s1").returncode:
        sys.exit(2)
    server = w.procs["s3"]
    if not control:
        hung.touch()
        until(lambda: w.status()["waits"], 25, "the hung disk is not noticed")
    hook = w.admin("member", "wait-to-stop", "s3")
    began = time.monotonic()
    server.terminate()
    ended = until(lambda: server.poll() is not None, PATIENCE)
    verdict(
        not ended and grace > 60,
        f"the hook says {hook.stdout.strip()!r}; {time.monotonic() - began:.1f} s after SIGTERM"
        f" the server {'has ended' if ended else 'still runs'}; SIGKILL is due after {grace} s",
    )
