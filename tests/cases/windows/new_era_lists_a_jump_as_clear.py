"""Right: `spanclock doubtful` lists no time as clear whose reads no sync has tested (G9).
Trigger: all servers reboot, a host's clocks all jump 2 s ahead, it reads, and its next sync is in
a new era (oscillator_ppm = 6000 shortens the wait to 18 s). In the control the era goes on."""

import json
import subprocess
import sys
import time

from net import B, Net, until, verdict

with Net([3], hosts=2, ppm=6000, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    era = w.status()["era"]
    control = "control" in sys.argv
    (w.kill if control else w.off)(*w.core)
    time.sleep(0.5)
    w.jump("ha2", *3 * [2 * 10**9])
    wrong, right = w.now("ha2"), w.now("ha1")
    until(lambda: wrong and right and right[1] < wrong[0], 0.1, "no wrong read")
    for name in [] if control else w.core:  # past the saved horizon, for the shortest wait
        w.jump(name, wall=100 * 10**9)
    w.start(*w.core)
    until(lambda: control or w.status().get("era") not in (None, era), 40, "no new era")
    words = ["doubtful", "--host", "ha2", "--page", w.M / "ha2.page", "--timeout", "40"]
    lines = subprocess.run([B + "spanclock", *words], capture_output=True).stdout.splitlines()
    clear = [record for record in map(json.loads, lines) if record["kind"] == "clear"]
    until(lambda: clear, 0.1, "no clear time")
    listed = any(one["from_ns"] <= wrong[0] and wrong[1] <= one["to_ns"] for one in clear)
    verdict(listed, f"the wrong span is listed as clear: {listed}")
