"""Right: `cancel` withdraws a tag's waits, and "cancelled waits may keep up to half of the room"
(L16, L19, docs/api.md).
Trigger: a few leases are renewed by cancel(tag) and push(later end, same tag). The cancelled waits
are never swept, fill the queue, and ordinary commit waits get FULL beside a handful of live waits.
`control`: a new tag for each renewal."""
import subprocess
import sys
from pathlib import Path

from local import cluster

with cluster() as (folder, nodes):
    lib = Path("build/lib").resolve()
    if subprocess.run(
        [
            "cc",
            "-O2",
            "-Iinclude",
            Path(__file__).with_suffix(".c"),
            f"-L{lib}",
            f"-Wl,-rpath,{lib}",
            "-lspanclock",
            "-o",
            folder / "case",
        ]
    ).returncode:
        sys.exit(2)
    sys.exit(subprocess.run([folder / "case", nodes["hosts"][0]["page"], *sys.argv[1:]]).returncode)
