"""Right: `member add` leaves the operator's edits in a server.toml alone. If it can't read the
file, it says which line is at fault (O2, O16), as it stops for one that describes another server.

Trigger: the runbook's `--files-only`, then edits in that server.toml, one with a slip of the pen,
then `member add`. In the control the edits are right.
"""

import sys

from world import World, verdict

control = sys.argv[1:] == ["control"]

with World() as world:
    world.init({"s1": "east", "s2": "east", "s3": "east"})
    world.start("s1", "s2", "s3")
    world.healthy()
    words = ("member", "add", "s4", "--site", "east", "--address", world.address("s4"))
    if world.admin(*words, "--files-only").returncode != 0:
        sys.exit(2)
    config = world.dir / "prod/servers/s4/server.toml"
    edited = config.read_text() + 'chronyd = "127.0.0.1:323"\nutc_log_dir = "/srv/audit"\n'
    edited += "reply_threads = 2\n" if control else "reply_thread = 2\n"
    config.write_text(edited)
    done = world.admin(*words)
    kept = config.read_text() == edited
    named = "reply_thread" in done.stderr
    verdict(not kept, f"exit {done.returncode}; edits kept: {kept}; the slip was named: {named}")
