"""Right: `member remove` removes a server, running or not, and a change waits only if it would
leave no majority that runs and can save (O8, docs/runbook.md). That holds beside 0.6.0 too (O25).
Trigger: four servers of five are upgraded, and the fifth, which is to be retired, is removed while
it runs. In the control, two servers of 0.6.0 are left when that server is removed."""

import os
import sys
from pathlib import Path

from world import BIN, World, until, verdict

OLD = Path(os.environ.get("LAST_RELEASE", "build-ci/0.6.0")).resolve() / "build/bin"
SERVERS = ["s1", "s2", "s3", "s4", "s5"]

with World() as w:
    w.bin = OLD
    w.init(dict.fromkeys(SERVERS, "east"))
    w.start(*SERVERS)
    w.bin = BIN
    w.host("h1", "east")
    w.healthy()
    for name in SERVERS[: 3 if "control" in sys.argv else 4]:
        w.kill(name)
        w.argv[name][0] = BIN / "spanclock-server"
        w.start(name)
        w.healthy()
    if w.admin("steer", "transfer", "s5").returncode:
        sys.exit(2)
    before = len(w.events("elected"))
    tries = []
    while len(tries) < 3 and (not tries or tries[-1].returncode):
        tries.append(w.admin("member", "remove", "s5"))
    takeovers = len(w.events("elected")) - before
    status = until(lambda: (seen := w.status()).get("steerer") and seen, 10, "nobody steers")
    print(tries[-1].stderr.strip())
    verdict(
        tries[-1].returncode or takeovers > 10,
        f"the removal exits {[one.returncode for one in tries]} after {takeovers} takeovers;"
        f" {status['answered']} of {len(status['members'])} members answer",
    )
