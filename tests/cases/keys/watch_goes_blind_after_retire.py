"""Right: a rotation of keys causes no outage (docs/security.md), so a `status --watch` beside the
rotated admin.keys goes on showing the cluster.
Trigger: the rotation goes on to `retire`. The control ends after `use`."""

import json
import signal
import subprocess
import sys
import time

from world import World, until, verdict

NAMES = ["s1", "s2", "s3"]
with World() as w:
    w.init(dict.fromkeys(NAMES, "east"))
    w.start(*NAMES)
    w.healthy()
    shown = w.dir / "watch.json"
    words = ["status", "--watch", "--json", "--timeout=1", "--config", w.dir / "prod/admin.toml"]
    with shown.open("w") as out:
        w.procs["watch"] = subprocess.Popen([w.bin / "spanclock", *words], stdout=out)
    until(shown.read_text, 10, "the watch shows nothing")
    for step in ["add", "use", "retire"][: 2 if sys.argv[1:] == ["control"] else 3]:
        until(
            lambda: w.cli("key", "rotate", step, "--dir", w.dir / "prod").returncode == 0,
            30,
            f"`{step}` is refused",
        )
        w.signal(signal.SIGHUP, *NAMES)
        time.sleep(1)
    w.healthy()
    time.sleep(3)
    before = shown.read_text().count("\n")

    def steerers() -> list[str | None]:
        return [json.loads(line)["steerer"] for line in shown.read_text().split("\n")[before:-1]]

    seen = until(lambda: any(steerers()), 10)
    verdict(not seen, f"after `{step}` the watch shows these steerers: {steerers()}")
