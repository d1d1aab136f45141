"""Right: from a checkout, pip builds the library in if none is installed (L57). So what it installs
is the checkout's library.
Trigger: pip builds from a checkout; `git pull` brings a fix under src/ that leaves native.c as it
is; pip builds again. It compiles the fix, succeeds, and packs the old library. Here the earlier
commit differs in one error's text. `control`: bindings/python/build/lib.* is deleted in between.
It builds the library once, unoptimized."""

import os
import shutil
import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path

from local import verdict

PROGRAM = """
import spanclock
try:
    spanclock.FakeClock(-1, 0)
except spanclock.Error as error:
    print(error)
"""
NOW, BEFORE = "invalid argument", "the text before the fix"


def install(checkout, place):
    done = subprocess.run(
        [sys.executable, "-m", "pip", "wheel", "--quiet", "--no-index", "--no-build-isolation"]
        + ["--no-cache-dir", "--wheel-dir", place, checkout / "bindings/python"],
        env={**os.environ, "CMAKE_BUILD_PARALLEL_LEVEL": "4", "CMAKE_BUILD_TYPE": "None"},
        capture_output=True,
        text=True,
    )
    if done.returncode:
        print("could not set the scene:", done.stderr[-300:])
        sys.exit(2)
    zipfile.ZipFile(next(place.glob("*.whl"))).extractall(place)
    return subprocess.check_output([sys.executable, "-c", PROGRAM], cwd=place, text=True).strip()


with tempfile.TemporaryDirectory(prefix="case-") as name:
    checkout = Path(name, "checkout")
    for file in subprocess.check_output(["git", "ls-files"], text=True).splitlines():
        if os.path.isfile(file):
            (checkout / file).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, checkout / file)
    source = checkout / "src/library/reader/c_api.cc"
    text = source.read_text()
    source.write_text(text.replace(f'"{NOW}"', f'"{BEFORE}"'))
    if install(checkout, Path(name, "first")) != BEFORE:
        print("could not set the scene: pip did not build the library in")
        sys.exit(2)
    source.write_text(text)
    for left in checkout.glob("bindings/python/build/lib.*") if "control" in sys.argv else ():
        shutil.rmtree(left)
    second = install(checkout, Path(name, "second"))
verdict(second != NOW, f'the checkout says "{NOW}", and the package built from it "{second}"')
