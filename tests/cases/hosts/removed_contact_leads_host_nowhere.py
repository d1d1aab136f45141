"""Right: running hosts follow a change of members while one server that they know runs, even a
removed one (C34).
Trigger: all servers are replaced while one host is cut off. Of the old ones, only the two of site d
still run. The host knows both, as the contacts of its directory, but they are not among its seeds.
It asks them again and again, and ignores their answers, because they give no time. `control` leaves
those two in the roster, and the host then finds the new servers through them."""
import json
import re
from time import sleep

from net import Net, sys, verdict

with Net(
    [2, 0, 0, 2], hosts=[2, 0, 0, 0], spares={"a3": "a", "a4": "a"}, burst=1, remote=False
) as w:
    config = w.D / "c/hosts/a/agent.toml"
    seeds = "seeds = " + json.dumps([w.addr("a1"), w.addr("a2")])
    config.write_text(re.sub(r"seeds = \[[^]]*\]", seeds, config.read_text()))
    w.up()
    w.cut(["ha1"])
    w.start("a3", "a4")
    gone = ["a1", "a2"] + ([] if "control" in sys.argv else ["d1", "d2"])
    for verb, name in [("add", "a3"), ("add", "a4"), *[("remove", n) for n in gone]]:
        if w.member(verb, name, t=10):
            print("could not set the scene:", w.said)
            sys.exit(2)
        sleep(0.5)
    sleep(3)
    w.kill("a1", "a2")
    w.heal()
    sleep(25)
    print(w.why("ha1"))
    widths = {h: w.width(h) for h in w.hosts}
    verdict(False, f"half-widths 25 s after the cut healed: {widths}", late=widths["ha1"] > 5)
