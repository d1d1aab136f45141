"""Right: a cluster of the chart can rotate its keys by docs/kubernetes.md, also after it has
removed a server (O15, docs/security.md#rotating-keys).
Trigger: `clock-east-0` is lost, and removed. The printed steps fill the servers' Secret from one
file, which is read from that page. Here a shared folder stands in for the Secret, and SIGHUP for
the rollout. The control removes another server."""

import os
import re
import shutil
import signal
import sys
from pathlib import Path

from world import World, verdict

PAGE = Path("docs/kubernetes.md").read_text().split("## Rotating keys")[1]
SOURCE = re.search(r"prod/(\S*(?:server|cluster)\.keys)", PAGE)[1]
servers = [f"clock-east-{n}" for n in range(4)]
with World() as w:
    w.bin = Path(os.environ.get("PROGRAMS", w.bin))
    w.init(dict.fromkeys(servers, "east"))
    secret = w.dir / "secret.keys"
    shutil.copy(w.dir / "prod" / SOURCE, secret)
    for name in servers:
        config = w.dir / "prod/servers" / name / "server.toml"
        config.write_text(re.sub("(?m)^keys = .*", f'keys = "{secret}"', config.read_text()))
    w.start(*servers)
    w.healthy()
    lost = servers.pop(3 if "control" in sys.argv else 0)
    w.kill(lost)
    if w.admin("member", "remove", lost).returncode:
        sys.exit(2)
    w.healthy()
    for step in ("add", "use", "retire"):
        done = w.cli("key", "rotate", step, "--dir", w.dir / "prod")
        if done.returncode:
            break
        shutil.copy(w.dir / "prod" / SOURCE, secret)
        w.signal(signal.SIGHUP, *servers)
    verdict(done.returncode, f"`{step}` exits {done.returncode}: {done.stderr[:150]!r}")
