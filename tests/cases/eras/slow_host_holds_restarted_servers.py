"""Right: after losing every process, the cluster is back within 3 s and width returns (B2, C7,
C38), or up to 3 s later if no host kept the time. `status` names any longer wait (O6).
Trigger: a host with poll_ms = 60000 in its own agent.toml ran for a few seconds, and is gone. Later
all servers' processes stop for 6 s, and the one other host reboots meanwhile. The control leaves
that key out."""

import sys
import time

from world import MS, World, until, verdict

S = ["s1", "s2", "s3"]
with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    w.host("h1", "east")
    w.healthy()
    config = w.dir / "prod/hosts/east/agent.toml"
    usual = config.read_text()
    if sys.argv[1:] != ["control"]:
        config.write_text(usual + "poll_ms = 60000\n")
    w.host("gone", "east")
    until(lambda: w.now("gone"), 15, "the host doesn't read")
    time.sleep(4)
    w.power_off("gone")
    config.write_text(usual)

    w.kill(*S)
    w.power_off("h1")
    time.sleep(6)
    w.start(*S)
    w.host("h1", "east")

    def half_width() -> float:
        low, high = until(lambda: w.now("h1"), 15, "the rebooted host doesn't read")
        return float(high - low) / 2 / MS

    narrowed = until(lambda: half_width() < 2.0, 35)
    status = w.status()
    verdict(
        False,
        (
            f"the host's half-width is {half_width():.2f} ms; "
            f"status has the steerer {status.get('steerer')} and the waits {status.get('waits')}"
        ),
        late=not narrowed and half_width() > 5,
    )
