"""Right: a rotation gives no keys to a server that is no member, even with --force (S14), and
`member add` gives a server the present ones.
Trigger: a joiner's files were written before the rotation. In the control they are written
after."""

import sys

from world import World, until, verdict

with World() as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.start("s1", "s2", "s3")
    w.healthy()
    folder = w.dir / "prod"
    keys = folder / "servers/s4/server.keys"

    def write_files() -> None:
        add = ("member", "add", "s4", "--site", "east", "--address", w.address("s4"))
        until(lambda: w.admin(*add, "--dir", folder, "--files-only").returncode == 0, 20, "no add")

    def is_current() -> bool:
        return keys.exists() and keys.read_text() == (folder / "cluster.keys").read_text()

    if "control" not in sys.argv:
        write_files()
    done = w.cli("key", "rotate", "add", "--force", "--dir", folder)
    until(lambda: done.returncode == 0 and "may be listed" not in done.stderr, 0.1, done.stderr)
    early = is_current()
    write_files()
    verdict(early or not is_current(), f"new keys by the step: {early}; in the end: {is_current()}")
