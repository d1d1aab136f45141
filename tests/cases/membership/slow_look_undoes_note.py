"""Right: admin.toml.latest holds the latest members (docs/commands.md), so that a removed server is
known as a stray.
Trigger: a `member list` is paused in its look while a server is removed. In the control it has
ended by then."""

import signal
import socket
import sys

from world import World, until, verdict

SERVERS = ["s1", "s2", "s3", "s4"]
with World() as w, socket.socket(type=socket.SOCK_DGRAM) as dead_seed:
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    w.healthy()
    # A look waits a moment for a seed that is silent, and its repeats show that it is waiting.
    config = w.dir / "prod/admin.toml"
    config.write_text(config.read_text().replace("seeds = [", f'seeds = ["{w.address("dead")}", '))
    dead_seed.bind((w.address("dead").split(":")[0], w.port + 1))
    dead_seed.settimeout(10)
    w.argv["look"] = [w.bin / "spanclock", "member", "list", "--timeout", "30", "--config", config]
    w.start("look")
    for _ in range(2):
        dead_seed.recv(2000)
    if sys.argv[1:] == ["control"]:
        w.procs["look"].wait()
    w.signal(signal.SIGSTOP, "look")

    def noted():
        notes = w.dir.glob("prod/admin.toml.*")
        return [note.suffix for note in notes if w.address("s4") in note.read_text()]

    if w.admin("member", "remove", "s4").returncode:
        sys.exit(2)
    until(lambda: w.status() and not noted(), 10, "the removal is not noted")
    w.signal(signal.SIGCONT, "look")
    w.procs["look"].wait()
    verdict(noted(), f"the removed server is among the latest members in {noted()}")
