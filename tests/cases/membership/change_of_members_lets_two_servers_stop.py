"""O42: `member wait-to-stop` lets no server stop as the second one down. Servers that ask together
get their answers some seconds apart.

a1 and a2 ask together, and each is stopped 1.5 s after its answer. Just after the first answer, a
fourth server is removed. In the control, nobody is removed."""
import subprocess as sp
import sys
from time import monotonic

from net import B, Net, until, verdict

with Net([4], hosts=3, burst=1, remote=False, direct=True) as n:
    n.up()
    # Second 12 of every 36 goes to the first of four names, or the second of three.
    until(lambda: 10 < n.now("ha1")[1] / 1e9 % 36 < 11, 40, "no time")
    argv = [B + "spanclock", "member", "wait-to-stop", "--config", n.D / "c/admin.toml"]
    hooks = {s: sp.Popen([*argv, s], stdout=sp.DEVNULL, stderr=sp.DEVNULL) for s in ("a1", "a2")}
    told = {}

    def stop_those_that_may():
        for server, hook in hooks.items():
            if server not in told and hook.poll() == 0:
                told[server] = monotonic()
                if len(told) == 1 and "control" not in sys.argv:
                    n.member("remove", "a4")
        n.kill(*(server for server, at in told.items() if monotonic() > at + 1.5))
        return not hooks.keys() & n.procs.keys()

    try:
        until(stop_those_that_may, 15)
    finally:
        for hook in hooks.values():
            hook.kill()
    until(lambda: told, 1, "neither may stop")
    apart = max(told.values()) - min(told.values())
    verdict(
        len(told) == 2,
        f"{sorted(told)} may stop, {apart:.2f} s apart. The steerer is {n.status().get('steerer')}",
    )
