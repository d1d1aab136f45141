"""Right: `member wait-to-stop` lets no server stop as the second one down, and servers that ask
together get their answers some seconds apart (docs/commands.md, docs/kubernetes.md).
Trigger: s1 and s2 ask together, each on its own machine as the chart's preStop hook does, and the
wall clock of s2's is 3 s ahead. Each is stopped on its answer. The control has no skew."""

import os
import subprocess
import sys
import time

from world import World, until, verdict

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec* t) {
  const int result = ((__typeof__(clock_gettime)*)dlsym(RTLD_NEXT, "clock_gettime"))(id, t);
  if (id == CLOCK_REALTIME) t->tv_sec += 3;
  return result;
}
"""
with World() as w:
    shim = w.dir / "shim.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True)
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.start("s1", "s2", "s3")
    w.host("h1", "east")
    w.healthy()
    skew = {} if sys.argv[1:] == ["control"] else {"LD_PRELOAD": str(shim)}
    config = w.dir / "prod/admin.toml"
    hooks = {
        name: subprocess.Popen(
            [w.bin / "spanclock", "member", "wait-to-stop", name, "--config", config],
            env={**os.environ, **more},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        for name, more in (("s1", {}), ("s2", skew))
    }
    stopped = {}

    def stop_those_that_may():
        for name, hook in hooks.items():
            if name not in stopped and hook.poll() == 0:
                stopped[name] = time.monotonic()
                w.kill(name)
        return len(stopped) == 2

    try:
        until(stop_those_that_may, 25)
    finally:
        for hook in hooks.values():
            hook.kill()
            hook.wait()
    if not stopped:
        print("could not set the scene: neither may stop")
        sys.exit(2)
    verdict(len(stopped) == 2, f"told that they may stop: {sorted(stopped)}, of three servers")
