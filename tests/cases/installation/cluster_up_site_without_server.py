"""Right: `cluster up` prints `ready` once every host reads, for any shape that it accepts (O14), or
refuses the shape at once (exit 2).
Trigger: more sites than servers, so that a host stands in a site with no server. The control has a
server in each."""
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

folder = Path(tempfile.mkdtemp(prefix="case-"))
up = subprocess.Popen(
    [
        "build/bin/spanclock",
        "cluster",
        "up",
        "--dir",
        folder / "c",
        "--timeout",
        "15",
        "--sites",
        "3",
        "--hosts",
        "3",
        "--servers",
        "3" if sys.argv[1:] == ["control"] else "2",
    ],
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
line = ""
for line in up.stdout:
    if line.startswith("ready"):
        up.terminate()
        break
code = up.wait()
for number in re.findall(
    r"(?m)^id = (\d+)", "".join(p.read_text() for p in folder.glob("c/local.toml"))
):
    shutil.rmtree(f"/dev/shm/spanclock-{int(number):016x}", ignore_errors=True)
shutil.rmtree(folder)
print(f"exit {code}: {line.strip()}")
sys.exit(0 if line.startswith("ready") or code == 2 else 1)
