"""Right: a host gets its region's scope, in a cluster of up to 32 sites (C13, C19), and 3 s after
a change every read succeeds (C7).
Trigger: twelve sites have servers, and no floors are set. The operator moves a `--host-site` into
the region of one that its hosts don't use. A directory names only eight sites, and a healthy host
is always given the same eight. The control has seven sites with servers."""
import sys
from time import sleep

from net import Net, until, verdict

more = "" if "control" in sys.argv else "ijklm"
spares = {f"{x}{n}": x for x in more for n in (1, 2)}
flags = ["--region", "r1,a,h", "--region", "r2,b"]
for number, (name, site) in enumerate(spares.items(), 15):
    flags += ["--server", f"{name},{site},10.2.0.{number}:7340"]

with Net(
    [2] * 7 + [0], hosts=[0] * 7 + [16], spares=spares, flags=flags, burst=0, remote=False
) as w:
    w.core = w.core + list(spares)
    for x in "abcdefg" + more:
        w.delay[x, "h"] = w.delay["h", x] = {"a": 500, "b": 1000}.get(x, 1500)
    w.heal()
    w.up(settle=3)
    w.finish()
    if w.admin("settings", "set", "--region", "r1,a", "--region", "r2,b,h"):
        print("could not set the scene:", w.said)
        sys.exit(2)

    def refusing():
        return [h for h in w.hosts if not w.now(h, "r2")]

    sleep(4)
    early = len(refusing())
    until(lambda: not refusing(), 45)
    late = refusing()
    if late:
        print(w.why(late[0], "r2"))
    verdict(
        False,
        (
            f"of 16 hosts, {early} refused reads in their new region"
            f" after 4 s, and {len(late)} still"
            f" do after 45 s more; the cluster's scope is at {w.widths()['h']} ms"
        ),
        late=late,
    )
