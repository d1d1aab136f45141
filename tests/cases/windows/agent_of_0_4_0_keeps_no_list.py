"""Right: the time in which an agent of 0.4.0 ran is never listed as clear, and 0.4.0's command
still finds the latest window and the count of jumps on a new agent's page (G9).
Trigger: a host's clocks jump, its agent is rolled back, they jump twice more, and it is upgraded
again. The servers are of 0.6.0, which still gives that agent time. The control has no rollback."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

from world import BIN, MS, World, until, verdict

control = sys.argv[1:] == ["control"]
OLDEST = Path(os.environ["RELEASE_0_4_0"]) / "build/bin"


def run_agent(folder: Path) -> None:
    world.kill("h")
    world.argv["h"][0] = folder / "spanclock-agent"
    world.start("h")


def jump() -> int:
    """Returns a time from just before."""
    time.sleep(3)
    before: int = until(lambda: world.now("h"), 10, "no span")[0]
    found = world.doubts("h")
    world.jump("h", 300 * MS, 300 * MS)
    until(lambda: world.doubts("h") > found, 10, "the jump went unnoticed")
    time.sleep(1)
    return before


def listed(kind: str) -> list[range]:
    lines = world.cli("doubtful", "--host", "h", "--page", page).stdout.splitlines()
    records = [r for r in map(json.loads, lines) if r.get("scope", "cluster") == "cluster"]
    return [range(r["from_ns"], r["to_ns"]) for r in records if r["kind"] == kind]


with World() as world:
    page = world.shm / "h.page"
    world.software_clocks()
    world.bin = Path(os.environ["LAST_RELEASE"]) / "build/bin"
    world.init({"s1": "east", "s2": "east", "s3": "east"})
    world.start("s1", "s2", "s3")
    world.bin = BIN
    world.host("h", "east")
    jump()
    run_agent(BIN if control else OLDEST)
    second = jump()
    jump()
    meanwhile = listed("clear")
    run_agent(BIN)
    clear, windows = listed("clear"), listed("doubtful")
    why = subprocess.check_output([OLDEST / "spanclock", "why", "--json", "--page", page])
    old = json.loads(why)["doubtful"]
is_clear = any(second - 1000 * MS in span for span in clear + meanwhile)
verdict(
    is_clear != control
    or not clear
    or len(windows) != (3 if control else 2)
    or old != {"count": 3, "from_ns": windows[-1].start, "to_ns": windows[-1].stop},
    f"{len(windows)} windows; the time before the second jump is clear: {is_clear}; 0.4.0: {old}",
)
