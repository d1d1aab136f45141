"""Right: with one steerer throughout, a change exits 0 (O8).
Trigger: a server announces a new address between the command's look and its request, which is the
first that this steerer gets. In the control no server moves."""

import sys
import threading
import time

from world import World, until, verdict

SERVERS, said = ["s1", "s2", "s3"], []
for wait in (0.6, 1.2, 1.8, 2.4):
    with World(relayed=True) as w:
        w.init(dict.fromkeys(SERVERS, "east"))
        w.start(*SERVERS)
        w.healthy()
        before = w.status()
        mover = next(name for name in SERVERS if name != before["steerer"])

        def move():
            time.sleep(wait)
            w.kill(mover)
            toml = w.dir / "prod/servers" / mover / "server.toml"
            direct = f"{w.real}.{w.number(mover)}:{w.port}"
            toml.write_text(toml.read_text().replace(w.address(mover), direct))
            w.start(mover)

        w.delays.update({(w.number("outside"), w.number(name)): 600 for name in SERVERS})
        if sys.argv[1:] != ["control"]:
            threading.Thread(target=move).start()
        change = w.admin("settings", "set", "--poll-ms", 150, "--timeout", 20)
        w.delays.clear()
        if change.returncode and until(w.status, 5).get("epoch") == before["epoch"]:
            said.append(change.stderr.strip())
verdict(said, f"{len(said)} of 4 changes failed with no takeover: {set(said)}")
