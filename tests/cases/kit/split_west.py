"""A mistaken `recover` splits the west off behind a cut, and the operator gives the west up."""

import shutil
import sys
import time

from world import World, until

EAST, WEST, HOSTS = ["e1", "e2", "e3"], ["w1", "w2"], ["h1", "h2", "h3"]


def found_and_cut(w: World) -> None:
    w.software_clocks()
    w.init(dict.fromkeys(EAST, "east") | dict.fromkeys(WEST, "west"))
    w.start(*EAST, *WEST)
    for name in HOSTS:
        w.host(name, "east")
    w.healthy()
    w.cut(WEST, EAST + HOSTS)
    w.cut(EAST, ["outside"])


def split_and_empty(w: World, *flags: str) -> None:
    """Ends with the cut healed and the west's servers stopped. In the control they reboot too."""
    time.sleep(3)
    shutil.copy(w.dir / "prod/admin.toml", w.dir / "prod/west.toml")
    words = ("recover", "--yes", *flags, "--timeout", 20)
    until(lambda: w.admin(*words, config="west.toml").returncode == 0, 30, "no split")
    time.sleep(2)

    (w.power_off if "control" in sys.argv else w.kill)(*WEST)
    for name in WEST:
        shutil.rmtree(w.state(name).parent)
    w.cuts.clear()
