"""Right: `found` is refused once this admin.toml has seen the cluster run (O10), so that stamps
never go back (B1). All that docs/commands.md asks for is a folder that the operator may write.
Trigger: the operator owns that folder, but admin.toml itself has mode 0444. In the control it has
0644. Needs root, to be that user."""

import os
import shutil
import subprocess
import sys

from world import BIN, World, disorder, until, verdict

control = sys.argv[1:] == ["control"]
SERVERS, USER = ["s1", "s2", "s3"], 61001
if os.getuid() != 0:
    sys.exit(2)
AT_ONCE = "--no-host-survived", "--trust-wall-clocks", "--yes"
with World() as w:
    folder = w.dir / "operator"

    def operator(*words: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run(
            [w.dir / "spanclock", *words, "--config", folder / "admin.toml", "--timeout", "15"],
            user=USER,
            group=USER,
            extra_groups=[],
            capture_output=True,
            text=True,
        )

    def power_cut() -> None:
        w.power_off(*SERVERS, "h1")

    w.init(dict.fromkeys(SERVERS, "east"))
    w.unfounded.clear()
    first_state = w.state("s1").read_bytes()
    w.dir.chmod(0o755)
    shutil.copy(BIN / "spanclock", w.dir)
    folder.mkdir()
    for name in ("admin.toml", "admin.keys"):
        shutil.copy(w.dir / "prod" / name, folder)
    for path in (folder, *folder.iterdir()):
        os.chown(path, USER, USER)
    (folder / "admin.toml").chmod(0o644 if control else 0o444)
    w.start(*SERVERS)
    w.host("h1", "east")
    done = operator("found")
    print("the first found said:", done.stderr.strip())
    until(lambda: w.now("h1"), 10, "no time")

    power_cut()
    w.start(*SERVERS)
    w.host("h1", "east")
    if operator("recover", *AT_ONCE).returncode:
        sys.exit(2)
    until(lambda: w.now("h1"), 10, "no new era")

    power_cut()
    for name in SERVERS:
        w.state(name).write_bytes(first_state)
    w.start(*SERVERS)
    w.host("h1", "east")
    code = operator("found").returncode
    if code == 0:
        until(lambda: w.now("h1"), 10)
    wrong, gap_ms = disorder(list(w.reads))
    kept = (folder / "admin.toml.seen").exists()
    verdict(
        code != 1 or wrong,
        f"admin.toml.seen is {'kept' if kept else 'not kept'}; a second found exits {code}, and "
        f"{wrong} reads lie below earlier ones, by up to {gap_ms / 1000:.0f} s",
    )
