"""Right: after the steps of docs/deployment.md, each daemon's user can read its configuration, and
nobody else its keys (O15, S5).
Trigger: the operator's umask is 077. In the control it is 022."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from world import World, verdict

steps = re.findall(r"(?m)^sudo (.* /etc/spanclock/)$", Path("docs/deployment.md").read_text())
with World() as w:
    etc, home = w.dir / "etc", w.dir / "home"
    os.umask(0o022 if sys.argv[1:] == ["control"] else 0o077)
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    etc.mkdir()
    for folder in ("servers/s1", "hosts/east"):
        shutil.copytree(
            w.dir / "prod" / folder,
            home / Path(folder).name,
            ignore=shutil.ignore_patterns("*.new"),
        )
    for step in steps:
        subprocess.run(step.replace("/etc/spanclock", str(etc)).split(), cwd=home, check=True)
    public = sorted(file.name for file in etc.iterdir() if file.stat().st_mode & 0o004)
    verdict(public != ["agent.toml", "server.toml"], f"users other than root may read {public}")
