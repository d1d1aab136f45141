"""Right: `key issue` and `member add` work for every operator who may read and write the folder
from `init`, as in 0.3.0 (O25, S6).
Trigger: two users share, through a group, a folder that has no `.lock` yet, as 0.3.0 wrote it. One
issues a key, and then the other does. In the control the first does both. Needs root, to be those
users."""

import os
import shutil
import subprocess
import sys

from world import BIN, World, verdict

control = sys.argv[1:] == ["control"]
SERVERS, GROUP = ["s1", "s2", "s3"], 61000
FIRST, SECOND = 61001, 61001 if control else 61002
if os.getuid() != 0:
    sys.exit(2)
with World() as w:
    shared = w.dir / "shared"

    def run_as(user: int, *words: str) -> int:
        return subprocess.run(
            [w.dir / "spanclock", *words],
            user=user,
            group=GROUP,
            extra_groups=[],
            umask=0o002,
            cwd=shared,
        ).returncode

    w.init(dict.fromkeys(SERVERS, "east"))
    shutil.copytree(w.dir / "prod", shared, ignore=shutil.ignore_patterns(".lock", "*.new"))
    w.start(*SERVERS)
    w.healthy()
    w.dir.chmod(0o755)
    shutil.copy(BIN / "spanclock", w.dir)
    for path in (shared, *shared.rglob("*")):
        os.chown(path, FIRST, GROUP)
        path.chmod(0o2770 if path.is_dir() else 0o660)
    if run_as(FIRST, "key", "issue", "engines", "--site", "east", "--dir", "."):
        sys.exit(2)
    joiner = ("s4", "--site", "east", "--address", w.address("s4"), "--files-only")
    codes = [
        run_as(SECOND, "key", "issue", "desks", "--site", "east", "--dir", "."),
        run_as(SECOND, "member", "add", *joiner, "--config", "admin.toml"),
    ]
    verdict(any(codes), f"the next `key issue` and `member add` exit {codes}")
