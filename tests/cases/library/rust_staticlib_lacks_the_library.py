"""Right: the crate carries the library, so a program needs only libc (L56).
Trigger: a C program links a Rust `staticlib` that uses the crate. In the control it is a `cdylib`.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from local import verdict

KIND, SUFFIX = ("cdylib", "so") if "control" in sys.argv else ("staticlib", "a")
FILES = {
    "Cargo.toml": f"""
        package = {{name = "user", version = "0.0.0", edition = "2021"}}
        dependencies = {{spanclock = {{path = "spanclock"}}}}
        lib = {{path = "lib.rs", crate-type = ["{KIND}"]}}""",
    "lib.rs": """
        #[no_mangle]
        pub extern "C" fn refuses() -> bool {
            spanclock::Clock::open(Some("/dev/null/page".as_ref())).and_then(|c| c.now()).is_err()
        }""",
    "main.c": "_Bool refuses(void); int main(void) { return !refuses(); }",
}
with tempfile.TemporaryDirectory(prefix="case-") as name:
    folder = Path(name)
    shutil.copytree("bindings/rust", folder / "spanclock")
    (folder / "spanclock/native").mkdir()
    shutil.copy("build/whole/libspanclock.a", folder / "spanclock/native")
    for file, text in FILES.items():
        (folder / file).write_text(text)
    if subprocess.run("cargo build -q --offline --target-dir out".split(), cwd=folder).returncode:
        sys.exit(2)
    done = subprocess.run(
        f"cc main.c out/debug/libuser.{SUFFIX} && ./a.out",
        shell=True,
        cwd=folder,
        capture_output=True,
        text=True,
    )
verdict(done.returncode, f"exit {done.returncode}: {done.stderr[-200:]}")
