"""Right: a host whose clocks all jumped reports, in each scope, a window that its wrong spans
touch, and `doubtful` lists no wrong span as clear (C28, C71, O39).
Trigger: a host's clocks jump back 300 ms in a cut of 3 s, during which its site
is taken out of its region. It syncs and finds the jump. Then the site is put back. The region's
window is gone, and its wrong spans there lie in a clear time. `control` leaves the region alone."""

import json
from time import sleep

from net import B, MS, Net, sp, sys, until, verdict

flags = ["--region", "r1,a,b"]
with Net([2, 3], hosts=[1, 1], burst=1, remote=False, flags=flags) as w:

    def redraw(sites):
        if "control" not in sys.argv and w.admin(
            "settings", "set", "--region", f"r1,{sites}", t=10
        ):
            print("could not set the scene:", w.said)
            sys.exit(2)

    w.up()
    until(lambda: w.now("ha1", "r1") and w.now("hb1", "r1"), 10, "no reads in the region")
    sleep(3)
    w.cut(["ha1"])
    sleep(1.5)
    w.freeze(["ha1"], 0.3, wall_set_right=False)
    sleep(0.2)
    right, wrong = w.now("hb1", "r1"), w.now("ha1", "r1")
    if not (right and wrong and wrong[1] < right[0]):
        print("could not set the scene: no wrong read")
        sys.exit(2)
    redraw("b")
    sleep(1)
    w.heal()
    until(lambda: w.doubts("ha1"), 5, "the host never found its jump")
    sleep(2)
    redraw("a,b")
    until(lambda: w.now("ha1", "r1"), 15, "the region did not come back")
    words = ["doubtful", "--host", "ha1", "--page", w.M / "ha1.page", "--scope", "r1"]
    lines = sp.run([B + "spanclock", *words], capture_output=True, text=True).stdout.splitlines()
    records = [r for r in map(json.loads, lines) if r.get("scope", "region") == "region"]
    clear = any(
        r["kind"] == "clear" and r["from_ns"] <= wrong[0] and wrong[1] <= r["to_ns"]
        for r in records
    )
    verdict(
        clear,
        f"a read in r1 was {(right[0] - wrong[1]) / MS:.0f} ms out of order; listed as clear:"
        f" {clear}; windows in r1: {sum(r['kind'] == 'doubtful' for r in records)}",
    )
