"""Right: `init` never overwrites (O13).
Trigger: `init` for another cluster is run on a used folder whose cluster.keys and admin.keys are
kept elsewhere. The control leaves them in it."""
import shutil
import sys
import tempfile
from pathlib import Path

from local import cli, verdict

with tempfile.TemporaryDirectory() as folder:
    prod = Path(folder, "prod")

    def init(letter):
        return cli(
            "init", "--dir", prod, *(f"--server={letter}{n},east,127.0.0.{n}" for n in (1, 2, 3))
        )

    if init("s").returncode:
        sys.exit(2)
    for name in () if sys.argv[1:] == ["control"] else ("cluster.keys", "admin.keys"):
        shutil.move(prod / name, folder)
    before = {path: path.read_bytes() for path in prod.rglob("*") if path.is_file()}
    code = init("t").returncode
    changed = sorted(
        str(path.relative_to(prod)) for path, old in before.items() if path.read_bytes() != old
    )
    verdict(changed, f"the second init exits {code}, and overwrote {changed or 'nothing'}")
