"""Helpers: a local cluster, ids through the C library, and a PostgreSQL server. Run from the
project's root."""

import contextlib
import ctypes
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from verdicts import verdict  # noqa: F401 (cases take it from here)

BIN = Path("build/bin").resolve()
LIB = ctypes.CDLL(str(Path("build/lib/libspanclock.so").resolve()))


def cli(*words):
    return subprocess.run(
        [BIN / "spanclock", *map(str, words)],
        capture_output=True,
        text=True,
        stdin=subprocess.DEVNULL,
    )


@contextlib.contextmanager
def cluster(*flags):
    folder = Path(tempfile.mkdtemp(prefix="case-"))
    up = subprocess.Popen(
        [BIN / "spanclock", "cluster", "up", "--dir", folder / "c", *map(str, flags)],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    nodes = {}
    try:
        if not any(line.startswith("ready") for line in up.stdout):
            sys.exit(2)
        nodes = json.loads((folder / "c/cluster.json").read_text())
        yield folder, nodes
    finally:
        up.terminate()
        up.wait()
        shutil.rmtree(folder)
        if nodes:
            shutil.rmtree(nodes["runtime_dir"], ignore_errors=True)


class Clock:
    def __init__(self, page):
        self.handle = ctypes.c_void_p()
        assert LIB.spanclock_open(str(page).encode(), ctypes.byref(self.handle)) == 0

    def next_id(self):
        out = (ctypes.c_int64 * 2)()
        assert LIB.spanclock_next_id(self.handle, out) == 0
        return out[0]

    def wait_past(self, ns):
        assert LIB.spanclock_wait_past(self.handle, ctypes.c_int64(ns), ctypes.c_int64(-1)) == 0
