"""Right: a read returns its usual span whatever the resolution of the coarse clocks, and finds no
step of the wall clock where there was none.
Trigger: a preloaded library makes one coarse clock, or both, as fine as the others, as under
gVisor. The control preloads one that changes nothing."""

import subprocess
import sys
import time

from sandbox import BIN, ROOT, handle, init, now, ready, server, sh, start

SHIM = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec* t) {
  static __typeof__(clock_gettime)* next;
  if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
  if ((FINE & 1) && id == CLOCK_REALTIME_COARSE) id = CLOCK_REALTIME;
  if ((FINE & 2) && id == CLOCK_MONOTONIC_COARSE) id = CLOCK_MONOTONIC;
  return next(id, t);
}
"""
# A false step would refuse reads, since no agent records it, and each costs the handle memory.
READER = """
#include <malloc.h>
#include <spanclock/spanclock.h>
#include <stdio.h>
int main(void) {
  spanclock* clock;
  spanclock_span span;
  if (spanclock_open(NULL, &clock) || spanclock_now(clock, &span)) return 1;
  const size_t before = mallinfo2().uordblks;
  for (int n = 0; n < 100000; ++n)
    if (spanclock_now(clock, &span)) return 1;
  if (mallinfo2().uordblks > before) return 2;
  printf("%ld %ld", span.earliest_ns, span.latest_ns);
}
"""


def compile_c(source: str, flags: str) -> None:
    subprocess.run(f"cc -xc - {flags}", shell=True, input=source, text=True, check=True)


compile_c(READER, f"-I{ROOT}/include -L{BIN}/../lib -lspanclock -Wl,-rpath,{BIN}/../lib -o reader")
init()
for name in ("s1", "s2", "s3"):
    server(name)
writer = start("spanclock-agent", "--config", "c/hosts/east/agent.toml")
clock = handle()
if not ready(clock):
    sys.exit(2)
writer.terminate()
writer.wait()
time.sleep(0.5)  # from now on, any step refuses reads

problems = []
for fine in [0] if "control" in sys.argv else [1, 2, 3]:
    compile_c(SHIM, f"-DFINE={fine} -shared -fPIC -o shim.so")
    before = now(clock)
    done = sh("timeout 30 env LD_PRELOAD=/run/t/shim.so ./reader")
    after = now(clock)
    if done.returncode:
        problems.append(f"with mask {fine}, the reader exits {done.returncode}")
        continue
    earliest, latest = map(int, done.stdout.split())
    if not before[1] <= earliest <= after[1] + 1000 or not before[2] <= latest <= after[2] + 1000:
        problems.append(f"with mask {fine}, {earliest, latest} is not between {before} and {after}")
print(problems or "all reads returned the usual spans")
sys.exit(1 if problems else 0)
