"""docs/languages.md: errors are `spanclock.Error`, with the subclass `Refused`, and `now()` gives a
`Span`.
Right: that stays so when a second interpreter of the process imports the package too, as two
applications under mod_wsgi do; or else that import is refused. `control` lets the second
interpreter import something else. Needs Python's headers."""

import os
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

from world import World, until, verdict

PROGRAM = r"""
import sys, pickle, spanclock
try:
    import _xxsubinterpreters as interpreters
except ImportError:
    import _interpreters as interpreters
clock, absent = spanclock.Clock(sys.argv[1]), spanclock.Clock(sys.argv[1] + "-absent")
second = interpreters.create()
try:
    interpreters.run_string(second, "import " + sys.argv[2])
except Exception:
    pass  # a refusal is right too
faults = []
def attempt(what, work):
    try:
        work()
    except BaseException as error:
        faults.append(f"{what} raises {type(error).__name__}")
def refusal():
    try:
        absent.now()
    except spanclock.Refused:
        pass
attempt("a refusal gets past `except spanclock.Refused`, and", refusal)
attempt("pickling an id", lambda: pickle.dumps(clock.next_id()))
interpreters.destroy(second)
attempt("after the second has ended, str(id)", lambda: str(clock.next_id()))
attempt("a refusal", refusal)
print("; ".join(faults))
"""
with World() as w:
    package = shutil.copytree("bindings/python/spanclock", w.dir / "spanclock")
    lib = Path("build/lib").resolve()
    if subprocess.call(
        [
            "cc",
            "-shared",
            "-fPIC",
            "-Iinclude",
            "-I" + sysconfig.get_paths()["include"],
            "bindings/python/native.c",
            f"-L{lib}",
            f"-Wl,-rpath,{lib}",
            "-lspanclock",
            "-o",
            package / "_native.so",
        ]
    ):
        sys.exit(2)
    w.init({"s1": "east"})
    w.start("s1")
    w.host("h1", "east")
    until(lambda: w.now("h1"), 20, "no span")
    done = subprocess.run(
        [
            sys.executable,
            "-c",
            PROGRAM,
            w.shm / "h1.page",
            "math" if "control" in sys.argv else "spanclock",
        ],
        env={**os.environ, "PYTHONPATH": str(w.dir)},
        capture_output=True,
        text=True,
        timeout=30,
    )
verdict(
    done.returncode or done.stdout.strip(),
    done.stdout.strip()
    or (
        f"exit {done.returncode}: {done.stderr[-200:]}"
        if done.returncode
        else "the first interpreter is unharmed"
    ),
)
