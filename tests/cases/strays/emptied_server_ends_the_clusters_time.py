"""Right: a server with an emptied data folder catches up (C32), and costs a healthy cluster no read
(C7). The runbook's remedy for a split works as written (O15).
Trigger: a mistaken `recover` began an era in the west, behind a cut. The east never heard of it.
The operator gives the west up: stops its servers, empties their data folders, and starts one. Its
note still holds that era. In the control its machine reboots too."""

import time

from split_west import HOSTS, WEST, found_and_cut, split_and_empty
from world import World, until, verdict

with World(relayed=True) as w:
    found_and_cut(w)
    w.power_off(*WEST)
    w.start(*WEST)
    split_and_empty(w, "--no-host-survived", "--trust-wall-clocks")
    time.sleep(2)
    until(lambda: all(map(w.now, HOSTS)), 1, "the split harmed the east")
    w.start("w1")
    time.sleep(15)
    refusing = [name for name in HOSTS if not w.now(name)]
    waits = [(wait["why"], wait["left_ns"]) for wait in w.status()["waits"]]
    verdict(refusing, f"15 s after w1 started, {refusing} refuse reads; waits: {waits}")
