"""Right: a majority, of which half of all members are seated, elects as usual
(docs/internals/membership.md; C37).
Trigger: of four servers s4 is down. The steerer s1 stops with a frame that the others missed, and
restarts, with no reboot, on a `state` file from before s4's last reboot. The control restarts it on
an empty disk."""

import random
import sys
import time

from world import World, raw, until, verdict

control = sys.argv[1:] == ["control"]
with World(relayed=True) as w:
    names = ["s1", "s2", "s3", "s4"]
    w.software_clocks()
    w.init(dict.fromkeys(names, "a"))
    w.start(*names)
    w.healthy()
    for name in ("h1", "h2", "h3"):
        w.host(name, "a")
    assert w.admin("steer", "transfer", "s1").returncode == 0
    time.sleep(1)
    backup = w.state("s1").read_bytes()
    w.power_off("s4")
    w.start("s4")
    time.sleep(1)
    w.healthy()
    w.power_off("s4")
    # so that the cut can fall just before a frame
    w.delays = {(w.number(name), w.number("s1")): 15 for name in ("s2", "s3")}

    def frame_missed():
        time.sleep(0.5 + random.random() / 10)
        w.cuts, since = {(w.number("s1"), w.number(name)) for name in ("s2", "s3")}, raw()
        time.sleep(0.06)
        if w.events("frame_proposed")[-1]["raw_ns"] > since:
            return True
        w.cuts = set()

    until(frame_missed, 30, "no frame was missed")
    w.kill("s1")
    w.state("s1").unlink() if control else w.state("s1").write_bytes(backup)
    w.cuts = set()
    w.start("s1")
    steerer = until(lambda: w.status()["steerer"], 20)
    print("waits:", [(x["why"], x["remedy"]) for x in w.status()["waits"]])
    if not steerer:
        done = w.admin("recover", "--yes")
        print(
            "recover exits",
            done.returncode,
            "; members",
            [m["name"] for m in w.status()["members"]],
        )
    verdict(
        not steerer,
        f"three of four answer, and two are seated; the steerer after 20 s is {steerer}",
    )
