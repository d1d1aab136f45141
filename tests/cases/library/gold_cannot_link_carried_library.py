"""Right: the library that the languages' packages carry works with any usual linker.
Trigger: a program is linked by gold, with `--gc-sections` as Rust passes it. The control uses the
default linker."""

import subprocess
import sys

from local import cluster, verdict

PROGRAM = """
#include <spanclock/spanclock.h>
int main(int count, char** words) {
  spanclock* clock;
  spanclock_id id;
  return spanclock_open(words[1], &clock) || spanclock_next_id(clock, &id);
}
"""
linker = "bfd" if "control" in sys.argv else "gold"
with cluster() as (folder, nodes):
    (folder / "main.c").write_text(PROGRAM)
    code = subprocess.call(
        f"cc -fuse-ld={linker} -Wl,--gc-sections -Iinclude {folder}/main.c -o {folder}/main"
        f" build/whole/libspanclock.a && {folder}/main {nodes['hosts'][0]['page']}",
        shell=True,
    )
verdict(code, f"linking and running exit with {code}")
