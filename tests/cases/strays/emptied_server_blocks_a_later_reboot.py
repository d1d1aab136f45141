"""Right: after all servers reboot on their newest disks, the cluster goes on by itself (C37, C39).
Trigger: earlier, a mistaken `recover` split off the west, and the operator gave that up by the
runbook: stopped its servers, and emptied their data folders. Their notes kept the version of the
west's roster, which they have saved ever since. In the control their machines rebooted too."""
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
    time.sleep(3)
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/west.toml")
    words = ("recover", "--yes", "--timeout", 20)
    until(lambda: w.admin(*words, config="west.toml").returncode == 0, 30, "no split")
    time.sleep(2)

    (w.power_off if control else w.kill)(*WEST)
    for name in WEST:
        shutil.rmtree(w.state(name).parent)
    w.cuts.clear()
    w.start(*WEST)
    w.healthy()
    until(lambda: w.admin("settings", "set", "--poll-ms", 150).returncode == 0, 10, "no change")
    time.sleep(2)

    w.power_off(*EAST, *WEST)
    w.start(*EAST, *WEST)
    steerer = until(lambda: w.status().get("steerer"), 20)
    waits = [wait["why"] for wait in w.status()["waits"]]
    verdict(not steerer, f"after all rebooted, the steerer is {steerer}; waits: {waits}")
