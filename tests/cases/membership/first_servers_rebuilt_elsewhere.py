"""Right: reads stay in order when a lost site is rebuilt (B1).
Trigger: the three servers from `init` are lost with their site, after four more were added. They
are still members, and are set up again from their folders in prod/, at new addresses, which also
go into their seeds. refuse_ms is 6, to shorten an era's wait. The control empties their data."""

import shutil
import sys
import time

from world import World, disorder, until, verdict

EAST, WEST = ["s1", "s2", "s3"], ["s4", "s5", "s6", "s7"]
with World() as w:

    def install(name: str) -> None:
        """Copies prod/servers/NAME to a machine with an empty disk, and starts it there."""
        machine = w.dir / "machines" / name
        shutil.rmtree(machine, ignore_errors=True)
        shutil.copytree(w.dir / "prod/servers" / name, machine)
        w.argv[name][2] = machine / "server.toml"
        w.start(name)

    w.init(dict.fromkeys(EAST, "east"), "--refuse-ms", 6)
    for name in EAST:
        install(name)
    w.healthy()
    for name in WEST:
        w.join(name, "west")
    w.cli("key", "issue", "west", "--dir", w.dir / "prod")
    w.host("hw", "west")
    until(lambda: w.now("hw"), 10, "hw doesn't read")

    w.power_off(*EAST)
    for path in [
        w.dir / "prod/hosts/east/agent.toml",
        *(w.dir / "prod/servers" / name / "server.toml" for name in EAST),
    ]:
        text = path.read_text()
        for name in EAST:
            text = text.replace(w.address(name), w.address("new-" + name))
        path.write_text(text)
    for name in EAST:
        if sys.argv[1:] == ["control"]:
            w.state(name).unlink(missing_ok=True)
        install(name)
    w.host("he", "east")
    until(lambda: w.now("he"), 25)
    time.sleep(0.5)
    count, worst = disorder(w.reads)
    verdict(
        count,
        f"{count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
