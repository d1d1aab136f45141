"""Right: `when_past` works on any runtime (L43), and after an error a later wait starts afresh
(L40).
Trigger: one executor stops with a wait pending, and its waker panics, as those of the textbook
executors do. The clock's thread dies, and every later wait on that clock hangs with no error.
`control`: the first executor stays."""
import subprocess
import sys
from pathlib import Path

from local import cluster

with cluster() as (folder, nodes):
    lib = Path("build/lib").resolve()
    rustc = ["rustc", "--edition=2021", "--out-dir", folder, f"-L{lib}"]
    if (
        subprocess.run(
            [*rustc, "--crate-type=lib", "--crate-name=spanclock", "bindings/rust/src/lib.rs"]
        ).returncode
        or subprocess.run(
            [
                *rustc,
                "--crate-name=case",
                f"--extern=spanclock={folder}/libspanclock.rlib",
                f"-Clink-arg=-Wl,-rpath,{lib}",
                Path(__file__).with_suffix(".rs"),
            ]
        ).returncode
    ):
        sys.exit(2)
    code = subprocess.run(
        [folder / "case", nodes["hosts"][0]["page"], *sys.argv[1:]], stderr=subprocess.DEVNULL
    ).returncode
    sys.exit(code if code in (0, 1) else 2)
