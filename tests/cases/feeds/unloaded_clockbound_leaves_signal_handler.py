"""Right: the library passes every SIGBUS that is not its own to the handler that the application
set before the first `open` (docs/api.md, "Signals"), and no error ends the process (L13).
Trigger: a plug-in reads through libclockbound.so, the application then opens libspanclock, and the
plug-in is unloaded. Later one of the application's own mapped files is cut short. The control
leaves the plug-in loaded."""
import os
import subprocess
import sys
from pathlib import Path

import world as toolkit

PROGRAM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <setjmp.h>
#include <signal.h>
#include <spanclock/spanclock.h>
#include <sys/mman.h>
#include <unistd.h>

static sigjmp_buf back;
static void on_bus_error(int number) { siglongjmp(back, number); }

int main(int count, char** words) {
  signal(SIGBUS, on_bus_error);
  void* plugin = dlopen(words[1], RTLD_NOW);
  if (!plugin) return 2;
  void* (*open_clock)(const char*, void*) = dlsym(plugin, "clockbound_open");
  void* (*now)(void*, void*) = dlsym(plugin, "clockbound_now");
  void* (*close_clock)(void*) = dlsym(plugin, "clockbound_close");
  long result[16];
  void* bound = open_clock("", result);
  spanclock* clock;
  if (now(bound, result) || spanclock_open(0, &clock)) return 2;
  close_clock(bound);
  if (count == 2) dlclose(plugin);

  int file = memfd_create("own", 0);
  if (ftruncate(file, 4096)) return 2;
  volatile char* own = mmap(0, 4096, PROT_READ, MAP_SHARED, file, 0);
  if (ftruncate(file, 0)) return 2;
  if (sigsetjmp(back, 1)) return 0;
  return own[0] + 2;
}
"""

with toolkit.World() as world:
    lib, program = Path("build/lib").resolve(), world.dir / "program"
    flags = ["-Iinclude", f"-L{lib}", f"-Wl,-rpath,{lib}", "-lspanclock", "-ldl", "-o", program]
    if subprocess.run(["cc", "-xc", "-", *flags], input=PROGRAM, text=True).returncode:
        sys.exit(2)
    world.init({"s1": "east"})
    world.start("s1")
    world.host("h1", "east")
    toolkit.until(lambda: world.now("h1"), 20, "no read")
    status = subprocess.call(
        [program, lib / "libclockbound.so", *sys.argv[1:]],
        env={**os.environ, "SPANCLOCK_PAGE": str(world.shm / "h1.page")},
        cwd=world.dir,
        timeout=30,
    )
    if status > 0:
        sys.exit(2)
toolkit.verdict(status, f"it died of signal {-status}" if status else "its own handler ran")
