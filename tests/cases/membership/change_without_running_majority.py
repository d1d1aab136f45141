"""Right: a change that would leave no running majority waits, and the cluster steers on (O8).
Trigger: `takeover_ms` is 2000, as the runbook suggests against stalls. Half a second after s3 has
died, s4, which doesn't run yet, is added. The control keeps the default of 250."""

import sys
import time

from world import World, raw, verdict

with World() as w:
    w.init({name: "a" for name in ("s1", "s2", "s3")})
    w.start("s1", "s2", "s3")
    w.healthy()
    assert w.admin("steer", "transfer", "s1").returncode == 0
    assert (
        w.admin(
            "settings", "set", "--takeover-ms", 250 if sys.argv[1:] == ["control"] else 2000
        ).returncode
        == 0
    )
    w.power_off("s3")
    time.sleep(0.5)
    done = w.admin(
        "member", "add", "s4", "--site", "a", "--address", w.address("s4"), "--timeout", 5
    )
    print(done.stderr.strip().splitlines()[-1])
    time.sleep(15)
    status, frames = w.status(), w.events("frame_committed")
    silence = (raw() - frames[-1]["raw_ns"]) / 1e9
    verdict(
        False,
        (
            f"the command exits {done.returncode}; steerer {status['steerer']};"
            f" {status['answered']} of {len(status['members'])} members answer; the last frame was"
            f" {silence:.1f} s ago"
        ),
        late=silence > 5,
    )
