"""Right: commands work after all seeds are replaced (O5), for every operator who may write the
folder of admin.toml, as docs/commands.md asks.
Trigger: two users share that folder through a group. One ran a command first; the other replaces
the servers. In the control the first does it all. Needs root, to be those users."""
import os
import shutil
import subprocess
import sys

from world import BIN, World, verdict

control = sys.argv[1:] == ["control"]
OLD, NEW, GROUP = ["s1", "s2", "s3"], ["s4", "s5", "s6"], 61000
FIRST, SECOND = 61001, 61001 if control else 61002
if os.getuid() != 0:
    sys.exit(2)
with World() as w:
    shared = w.dir / "shared"

    def run_as(user, *words):
        return subprocess.run(
            [w.dir / "spanclock", *words, "--config", shared / "admin.toml", "--timeout", "4"],
            user=user,
            group=GROUP,
            extra_groups=[],
            capture_output=True,
            text=True,
        )

    w.init(dict.fromkeys(OLD, "east"))
    w.start(*OLD)
    w.healthy()
    w.dir.chmod(0o755)
    shutil.copy(BIN / "spanclock", w.dir)
    shared.mkdir()
    for name in ("admin.toml", "admin.keys"):
        shutil.copy(w.dir / "prod" / name, shared)
    for path in (shared, *shared.iterdir()):
        os.chown(path, FIRST, GROUP)
        path.chmod(0o2770 if path.is_dir() else 0o660)
    if run_as(FIRST, "status").returncode:
        sys.exit(2)
    for name in NEW:
        w.join(name, "east")
    for name in OLD:
        done = run_as(SECOND, "member", "remove", name)
        if done.returncode:
            sys.exit(2)
    print("member remove said:", done.stderr.strip())
    w.kill(*OLD)
    w.healthy()
    codes = [run_as(user, "status").returncode for user in (FIRST, SECOND)]
    verdict(any(codes), f"with all seeds replaced, the operators' `status` exits {codes}")
