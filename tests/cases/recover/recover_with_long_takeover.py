"""Right: `recover` goes on with the servers that are left, at any `takeover_ms` that is accepted
(O11, C43).
Trigger: `takeover_ms` is 31000, and two of four servers are lost. It takes about 3 minutes. The
control has 5000."""

import signal
import subprocess
import sys
import time

from world import BIN, World, verdict

takeover = 5 if sys.argv[1:] == ["control"] else 31
with World() as w:
    signal.alarm(290)
    w.software_clocks()
    w.init({name: "a" for name in ("s1", "s2", "s3", "s4")})
    w.start("s1", "s2", "s3", "s4")
    w.healthy()
    w.host("h1", "a")
    assert w.admin("steer", "transfer", "s4").returncode == 0
    assert w.admin("settings", "set", "--takeover-ms", 1000 * takeover).returncode == 0
    w.power_off("s3", "s4")
    began = time.monotonic()
    done = subprocess.run(
        [
            BIN / "spanclock",
            "recover",
            "--yes",
            "--timeout",
            "190",
            "--config",
            w.dir / "prod/admin.toml",
        ],
        capture_output=True,
        text=True,
    )
    verdict(
        done.returncode != 0,
        f"recover exits {done.returncode} after {time.monotonic() - began:.0f} s: "
        + (done.stderr + done.stdout).strip().splitlines()[-1],
    )
