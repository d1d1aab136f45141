"""Right: any node can be rolled back to 0.5.0 by docs/upgrades.md (O25).
Trigger: an agent without the unit is given `--data-dir`, as the changelog asks. It is rolled back,
with every option taken out that the page's paragraph on rolling back names. The control gives no
`--data-dir`."""

import re
import sys
from pathlib import Path

from world import World, until, verdict

OLD = Path("build-ci/0.5.0/build/bin").resolve()
STEPS = re.search("You can roll any node back.*", Path("docs/upgrades.md").read_text())[0]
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
    kept = plain if "--data-dir" in STEPS else w.argv["h1"]
    w.argv["h1"] = [OLD / "spanclock-agent", *kept[1:]]
    w.start("h1")

    def versions() -> str:
        return w.admin("hosts", "--all").stdout

    until(lambda: w.procs["h1"].poll() or "0.5.0" in versions(), 30, "it neither ends nor syncs")
    code = w.procs["h1"].poll()
    said = (w.dir / "h1.log").read_text().splitlines()[-1]
    verdict(code, f"the agent of 0.5.0 exits {code}: {said}" if code else "it runs")
