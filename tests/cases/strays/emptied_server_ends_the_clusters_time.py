"""Right: a server with an emptied data folder catches up (C32), and costs a healthy cluster no read
(C7). The runbook's remedy for a split works as written (O15).
Trigger: a mistaken `recover` began an era in the west, behind a cut. The east never heard of it.
The operator gives the west up: stops its servers, empties their data folders, and starts one. Its
note still holds that era. In the control its machine reboots too."""
import shutil
import sys
import time

from world import World, until, verdict

control = sys.argv[1:] == ["control"]
EAST, WEST, HOSTS = ["e1", "e2", "e3"], ["w1", "w2"], ["h1", "h2", "h3"]
with World(relayed=True) as w:
    w.software_clocks()
    w.init(dict.fromkeys(EAST, "east") | dict.fromkeys(WEST, "west"))
    w.start(*EAST, *WEST)
    for name in HOSTS:
        w.host(name, "east")
    w.healthy()
    w.cut(WEST, EAST + HOSTS)
    w.cut(EAST, ["outside"])
    w.power_off(*WEST)
    w.start(*WEST)
    time.sleep(3)
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/west.toml")
    words = ("recover", "--yes", "--no-host-survived", "--trust-wall-clocks", "--timeout", 20)
    until(lambda: w.admin(*words, config="west.toml").returncode == 0, 30, "no split")
    time.sleep(2)

    (w.power_off if control else w.kill)(*WEST)
    for name in WEST:
        shutil.rmtree(w.state(name).parent)
    w.cuts.clear()
    time.sleep(2)
    until(lambda: all(map(w.now, HOSTS)), 1, "the split harmed the east")
    w.start("w1")
    time.sleep(15)
    refusing = [name for name in HOSTS if not w.now(name)]
    waits = [(wait["why"], wait["left_ns"]) for wait in w.status()["waits"]]
    verdict(refusing, f"15 s after w1 started, {refusing} refuse reads; waits: {waits}")
