"""Right: `recover --no-host-survived` begins no era while a host in reach can still read (O12). So
an agent of 0.4.0, which may be silent for long, gets no time, and the servers' logs say so.
Trigger: such an agent has poll_ms = 15000. If it reads, all servers reboot on old disks just after
its poll, and the operator gives that word at once. In the control the agent is of this release."""

import os
import sys
import time
from pathlib import Path

from world import BIN, World, disorder, until, verdict

S = ["s1", "s2", "s3"]
with World() as w:
    w.software_clocks()
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    w.healthy()
    early = {name: w.state(name).read_bytes() for name in S}
    config = w.dir / "prod/hosts/east/agent.toml"
    config.write_text(config.read_text() + "poll_ms = 15000\n")
    if "control" not in sys.argv:
        w.bin = Path(os.environ["RELEASE_0_4_0"], "build/bin")
    w.host("h1", "east")
    w.bin = BIN

    def is_named() -> bool:
        return any("gets no time" in (w.dir / f"{name}.log").read_text() for name in S)

    until(lambda: w.now("h1") or is_named(), 15, "the host neither reads nor is named")
    time.sleep(4)
    if not w.now("h1"):
        verdict(w.reads, f"a server names the agent, which has given {len(w.reads)} reads")
    w.power_off(*S)
    for name in S:
        w.state(name).write_bytes(early[name])
    w.start(*S)
    w.host("h2", "east")
    done = w.admin("recover", "--no-host-survived", "--yes", "--timeout", 35)
    time.sleep(3)
    count, worst = disorder(w.reads)
    verdict(
        done.returncode == 0 or count,
        f"recover exits {done.returncode} (1 is right); "
        f"{count} of {len(w.reads)} reads lie below earlier ones, by up to {worst / 1000:.1f} s",
    )
