"""Right: after `--no-unmasked-site` has exited 0, one bad server of that site is outvoted, by
remote reads too (C5, C20, C22).
Trigger: one of three servers is frozen for 3 s, clocks and all, and so misses the withdrawal. It
thaws cut off from the other servers (argument `uncut`: not even that). Until it notices that it has
no steerer, it vouches for its old roster. The control withdraws before the freeze."""

import json
from concurrent.futures import ThreadPoolExecutor

from net import B, MS, Net, sp, sys, until, verdict

with Net([3], hosts=[3], burst=1, remote=False, flags=["--unmasked-site", "a"]) as w:

    def withdraw():
        code = w.admin("settings", "set", "--no-unmasked-site", "a", t=10)
        until(lambda: code == 0, 0.1, w.said)

    def gap(_):
        words = ["now", "--remote", "--json", "--config", w.D / "c/hosts/a/remote.toml"]
        earlier = w.now("ha1")
        run = sp.run([B + "spanclock", *words], capture_output=True, text=True)
        if run.returncode or not earlier:
            return 0
        return (earlier[0] - json.loads(run.stdout)["latest_ns"]) / MS

    w.up()
    if "control" in sys.argv:
        withdraw()
    if "uncut" not in sys.argv:
        w.cut(["a3"], ["a1", "a2"])
    w.freeze(["a3"], 3, wall_set_right=False, then=None if "control" in sys.argv else withdraw)
    wrong = [ms for ms in ThreadPoolExecutor(4).map(gap, range(150)) if ms > 0]
    verdict(
        wrong,
        f"{len(wrong)} of 150 remote reads lie wholly below an earlier read on a host,"
        f" by up to {max(wrong, default=0):.0f} ms",
    )
