"""Right: no error ends the process; a lack of memory gives SYSTEM (docs/api.md).
Trigger: a plug-in carries the library, as the wheel, the jar and a Rust `cdylib` do. A thread takes
its first id while the process is at its limit on memory.
In the control the plug-in links libspanclock.so."""

import subprocess
import sys
from pathlib import Path

from local import cluster, verdict

PLUG_IN = r"""
#include <spanclock/spanclock.h>
static spanclock* clock;
int begin(const char* page) {
  spanclock_span span;
  return spanclock_open(page, &clock) || spanclock_now(clock, &span);
}
int stamp(void) { spanclock_id id; return spanclock_next_id(clock, &id); }
"""
PROGRAM = r"""
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
static int (*stamp)(void);
static void* work(void* unused) {
  setrlimit(RLIMIT_DATA, &(struct rlimit){64 << 20, 64 << 20});
  for (int size = 4096; size > 0; size -= 8) while (malloc(size)) {}
  fprintf(stderr, "next_id gave %d", stamp());
  return NULL;
}
int main(int count, char** words) {
  void* plug_in = dlopen(words[1], RTLD_NOW);
  int (*begin)(const char*) = dlsym(plug_in, "begin");
  stamp = dlsym(plug_in, "stamp");
  if (begin(words[2])) return 2;
  pthread_t worker;
  pthread_create(&worker, NULL, work, NULL);
  pthread_join(worker, NULL);
}
"""
SHARED = ["-Lbuild/lib", f"-Wl,-rpath,{Path('build/lib').resolve()}", "-lspanclock"]
LINK = SHARED if "control" in sys.argv else ["build/whole/libspanclock.a"]
with cluster() as (folder, nodes):
    (folder / "plug_in.c").write_text(PLUG_IN)
    (folder / "main.c").write_text(PROGRAM)
    plug_in, program = folder / "plug_in.so", folder / "program"
    subprocess.check_call(
        ["cc", "-fPIC", "-shared", "-Iinclude", "-o", plug_in, folder / "plug_in.c", *LINK]
    )
    subprocess.check_call(["cc", "-o", program, folder / "main.c"])
    done = subprocess.run(
        [program, plug_in, nodes["hosts"][0]["page"]], capture_output=True, text=True
    )
if done.returncode == 2:
    sys.exit(2)
verdict(done.returncode, f"exit {done.returncode}: {done.stderr.strip()}")
