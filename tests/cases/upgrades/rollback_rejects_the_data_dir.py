"""Right: an agent can be rolled back to the last release on the same files (O25).
Trigger: it has a `--data-dir`, which this release has written to. The control gives none."""

import os
import sys
from pathlib import Path

from world import World, until, verdict

OLD = Path(os.environ["LAST_RELEASE"], "build/bin")
with World() as w:
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.start("s1", "s2", "s3")
    w.host("h1", "east")
    plain = w.argv["h1"]
    w.kill("h1")
    if "control" not in sys.argv:
        w.argv["h1"] = [*plain, "--data-dir", w.dir / "agent"]
    w.start("h1")
    w.healthy()
    w.kill("h1")
    w.argv["h1"][0] = OLD / "spanclock-agent"
    w.start("h1")

    def versions() -> str:
        return w.admin("hosts", "--all").stdout

    until(lambda: w.procs["h1"].poll() or "0.6.0" in versions(), 30, "it neither ends nor syncs")
    code = w.procs["h1"].poll()
    said = (w.dir / "h1.log").read_text().splitlines()[-1]
    verdict(code, f"the agent of 0.6.0 exits {code}: {said}" if code else "it runs")
