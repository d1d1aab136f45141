"""Right: servers whose hosts know a later roster wait and say so, or raise an alarm and serve (C36,
C37, C39, O6).
Trigger: the runbook's "Move a server": all servers are stopped, copies run elsewhere, and a setting
is changed there. Then the copies are stopped and the originals are started where the hosts reach
them. The control changes no setting."""

import shutil
import sys
import time

from world import BIN, MS, World, verdict

control = sys.argv[1:] == ["control"]
with World() as w:
    servers, hosts = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
    w.software_clocks()
    w.init({name: "a" for name in servers})
    w.start(*servers)
    w.healthy()
    for name in hosts:
        w.host(name, "a")
    time.sleep(2)
    w.kill(*servers)
    originals = dict(w.argv)
    for name in servers:  # another machine: a copy of the disk, and no note
        shutil.copytree(w.dir / "prod/servers" / name, w.dir / "copies" / name)
        path = w.dir / "copies" / name / "server.toml"
        path.write_text(
            path.read_text().replace(
                f'note_dir = "{w.shm}/{name}"', f'note_dir = "{w.shm}/{name}-copy"'
            )
        )
        w.argv[name] = [BIN / "spanclock-server", "--config", path]
    w.start(*servers)
    w.healthy()
    if not control:
        assert w.admin("settings", "set", "--poll-ms", 150).returncode == 0
    time.sleep(2)
    w.kill(*servers)
    w.argv = originals
    w.start(*servers)
    time.sleep(20)
    status, widest = w.status(), max((span[1] - span[0]) / 2 / MS for span in map(w.now, hosts))
    named = any("recover" in wait["remedy"] for wait in status["waits"])
    if not named:
        print("recover:", w.admin("recover", "--yes").stdout.splitlines()[0])
    verdict(
        False,
        (
            f"20 s after the restart: steerer {status['steerer']}, {len(status['waits'])} waits,"
            f" {len(w.events('alarm'))} alarms, poll_ms"
            f" {status['settings']['host_poll_ns'] / MS:g}, widest host {widest:.2f} ms"
        ),
        late=not named and widest > 5,
    )
