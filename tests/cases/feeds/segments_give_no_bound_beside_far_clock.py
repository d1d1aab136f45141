"""Right: ClockBound's segments hold cluster time, wider by the system clock's distance from it, and
say "unknown" only at a step, a fast slew, a refusal or a dead agent (F3, F4).
Trigger: the host's system clock is steady, but a second behind cluster time. In the control it is
0.1 s behind."""

import struct
import sys

from world import MS, World, until, verdict

BEHIND = 100 * MS if sys.argv[1:] == ["control"] else 1000 * MS


def is_synchronized() -> bool:
    segment = (w.shm / "clockbound" / "shm0").read_bytes()
    return len(segment) >= 72 and struct.unpack_from("<i", segment, 68)[0] == 1


with World() as w:
    w.software_clocks()
    w.init({"s1": "east"})
    w.jump("s1", wall=BEHIND)
    w.start("s1")
    w.clock_file = None  # the host has the machine's own clocks
    config = w.dir / "prod/hosts/east/agent.toml"
    config.write_text(f'clockbound_dir = "{w.shm}/clockbound"\n' + config.read_text())
    w.host("h1", "east")
    until(lambda: w.now("h1") and (w.shm / "clockbound" / "shm0").exists(), 20, "no span")
    known = until(is_synchronized, 10)
    health = w.cli("health", "--page", w.shm / "h1.page").returncode
    log = (w.dir / "h1.log").read_text()
verdict(
    not known,
    f"the segments say {'synchronized' if known else 'unknown'}; `health` exits {health}; "
    f"the agent's log {'mentions' if 'egment' in log else 'does not mention'} them",
)
