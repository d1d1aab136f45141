"""Right: `recover --no-host-survived` is refused while a host in reach can still read (O12), so
stamps never go back (B1).
Trigger: all servers reboot just after the poll of a host with poll_ms = 15000 in its own
agent.toml, and the operator gives that word at once. The control leaves that key out."""
import sys
import time

from world import World, disorder, until, verdict

S = ["s1", "s2", "s3"]
with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    w.healthy()
    early = {name: w.state(name).read_bytes() for name in S}
    config = w.dir / "prod/hosts/east/agent.toml"
    if sys.argv[1:] != ["control"]:
        config.write_text(config.read_text() + "poll_ms = 15000\n")
    w.host("h1", "east")
    until(lambda: w.now("h1"), 15, "the host doesn't read")
    time.sleep(4)
    w.power_off(*S)
    for name in S if "old-disks" in sys.argv else []:
        w.state(name).write_bytes(early[name])
    w.start(*S)
    w.host("h2", "east")
    done = w.admin("recover", "--no-host-survived", "--yes", "--timeout", 35)
    time.sleep(3)
    count, worst = disorder(w.reads)
    verdict(
        done.returncode == 0 or count,
        (
            f"recover exits {done.returncode} (1 is right); "
            f"{count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s"
        ),
    )
