"""Right: `why` says that the agent has stopped if it has, whatever it was waiting for, and never
while it runs.
Trigger: an agent that has found no server is killed. In the control it runs on."""

import json
import sys
import time

from world import World, until, verdict

with World() as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.host("h1", "east")

    def why() -> dict[str, str]:
        return dict(json.loads(w.cli("why", "--json", "--page", w.shm / "h1.page").stdout or "{}"))

    until(lambda: why().get("state") == "searching", 20, "the agent doesn't start")
    time.sleep(3)
    if not until(lambda: why()["state"] == "searching", 10):
        verdict(True, f"of an agent that runs, it says: {why()['cause']}")
    if sys.argv[1:] == ["control"]:
        verdict(False, why()["cause"])
    w.kill("h1")
    verdict(not until(lambda: "has stopped" in why()["cause"], 20), why()["cause"])
