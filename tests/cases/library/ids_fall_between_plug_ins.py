"""Right: each thread's ids rise, on all its handles of one scope (L24, L22), however many copies of
the library the process holds, and however often it loads and unloads them.
Trigger: 20 plug-ins each carry a hidden copy, as a Rust `cdylib` does. Each is loaded, stamps on
two threads, and is unloaded. A thread's first id is 100 ms ahead, by `after_ns`. The program itself
has no copy, carries one, or links libspanclock.so. In the control all link libspanclock.so."""

import shutil
import subprocess
import sys
from pathlib import Path

from local import cluster, verdict

STAMP = r"""
#include <spanclock/spanclock.h>
#include <stdlib.h>
int64_t stamp(const char* page, int64_t lead) {
  spanclock* clock;
  spanclock_span span;
  spanclock_id id;
  if (spanclock_open(page, &clock) || spanclock_now(clock, &span) ||
      spanclock_next_ids_after(clock, lead ? span.latest_ns + lead : 0, &id, 1))
    exit(2);
  spanclock_close(clock);
  return id.time_ns;
}
"""
PROGRAM = r"""
#include <dlfcn.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
__attribute__((weak)) int64_t stamp(const char*, int64_t);
static int64_t (*present)(const char*, int64_t) = stamp;
static pthread_barrier_t both;
static void turn(const char* page) {
  static _Thread_local int64_t last;
  pthread_barrier_wait(&both);
  const int64_t next = present(page, last ? 0 : 100000000);
  if (next <= last) printf("an id fell by %ld ns", last - next), exit(1);
  last = next;
  pthread_barrier_wait(&both);
}
static void* follow(void* page) { for (;;) turn(page); }
int main(int count, char** words) {
  pthread_t other;
  pthread_barrier_init(&both, NULL, 2);
  pthread_create(&other, NULL, follow, words[1]);
  if (present) turn(words[1]);
  for (int n = 2; n < count; ++n) {
    void* plug_in = dlopen(words[n], RTLD_NOW);
    if (!plug_in) return puts(dlerror()), 1;
    present = dlsym(plug_in, "stamp");
    turn(words[1]);
    dlclose(plug_in);
  }
}
"""
SHARED = ["-Lbuild/lib", f"-Wl,-rpath,{Path('build/lib').resolve()}", "-lspanclock"]
CARRIED = ["build/whole/libspanclock.a", "-s", "-Wl,--exclude-libs,ALL,--gc-sections"]
LINK = SHARED if "control" in sys.argv else CARRIED


def build(name, *words):
    subprocess.run(["cc", "-fPIC", "-Iinclude", "-o", folder / name, *words], check=True)
    return folder / name


with cluster() as (folder, nodes):
    stamp, main = folder / "stamp.c", folder / "main.c"
    stamp.write_text(STAMP)
    main.write_text(PROGRAM)
    built = build("plug_in.so", "-shared", stamp, *LINK)
    plug_ins = [shutil.copy(built, folder / f"{n}.so") for n in range(20)]
    outcomes = [
        subprocess.run(
            [build("program", main, *own), nodes["hosts"][0]["page"], *plug_ins],
            capture_output=True,
            text=True,
        )
        for own in ([], [stamp, *LINK], [stamp, *SHARED])
    ]
if any(done.returncode == 2 for done in outcomes):
    sys.exit(2)
verdict(
    any(done.returncode for done in outcomes),
    "; ".join(f"exit {done.returncode} {done.stdout}" for done in outcomes),
)
