"""docs/configuration.md: `status` proposes the half-width to expect.
Right: a faultless cluster in New Jersey, London and Tokyo fails `status --check`, which names a
command. After that it passes, hosts included. `control` puts the sites near each other."""

import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BIN = Path(os.environ.get("SPANCLOCK_BIN", "build/bin")).resolve()
CONTROL = "control" in sys.argv
DELAYS_MS = {("nj", "london"): 34, ("nj", "tokyo"): 72, ("london", "tokyo"): 100}


def spanclock(*words: str) -> subprocess.CompletedProcess[str]:
    command = [str(BIN / "spanclock"), *words, "--config", "kept/cluster/admin.toml"]
    return subprocess.run(command, capture_output=True, text=True)


def play() -> int:
    accepted = CONTROL
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        all_heard = spanclock("hosts", "--all").stdout.count("\n") > 3
        check = spanclock("status", "--check")
        if all_heard and check.returncode == 0:
            return 0 if accepted else 1
        if proposal := re.search(r"`spanclock (settings set --expected[^`]*)`", check.stdout):
            print(proposal[1])
            accepted |= spanclock(*proposal[1].split()).returncode == 0
        time.sleep(0.5)
    print(check.stdout, check.stderr)
    return 1 if check.returncode == 4 else 2


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    lines = ["duration_s = 90"]
    for site in ("nj", "london", "tokyo"):
        lines += ["[[site]]", f'name = "{site}"', "servers = 3", "hosts = 1"]
    for (a, b), delay in DELAYS_MS.items():
        lines += ["[[link]]", f'between = ["{a}", "{b}"]', f"delay_ms = {1 if CONTROL else delay}"]
    Path("s.toml").write_text("\n".join(lines))
    with subprocess.Popen([BIN / "spanclock-lab", "run", "s.toml", "--quiet", "--keep", "kept"],
                          stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as lab:
        try:
            sys.exit(play())
        finally:
            lab.terminate()
