"""Right: one server of a site that is not declared unmasked is outvoted (C20, C21). "A single
source counts only from a roster that some server calls saved" (docs/safety.md).
Trigger: the steerer's site is cut off while `settings set --unmasked-site` runs. The command
exits 3, and the majority goes on without the change, so it is never made. Still in the cut, the
clocks of one of that site's three servers jump back. The other two believe it alone. `control`
cuts just before the command."""

import subprocess
import sys
from time import sleep

from lost_change import attempt, no_scene
from net import Net, verdict


def play(w):
    """Returns if the cut missed the change. One that was made would excuse wrong reads."""
    heal = w.heal

    def jump_and_heal():
        for _ in range(10):
            w.freeze(["a2"], 0.05, wall_set_right=False)
            sleep(1)
        heal()

    w.up()
    w.heal = jump_and_heal
    words = ["settings", "set", "--unmasked-site", "a"]
    if attempt(w, words, w.insite("a") + ["admin"], "control" in sys.argv):
        seen = w.finish()
        verdict(
            seen["order"],
            f"{seen['order']} of {seen['reads']} reads out of order, by up to"
            f" {seen['max_order_ms']} ms",
        )


for _ in range(5):
    with Net([3, 2, 2], hosts=[3, 2, 0], burst=10) as net:
        play(net)
    subprocess.run(["ip", "addr", "flush", "dev", "lo", "scope", "global"], check=True)
no_scene("the cut never fell inside the change")
