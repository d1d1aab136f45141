"""Right: a site stays narrow in its own scope through a cut of any length, for
any host that has reached its servers for 3 s (C7, C57).
Trigger: a site's servers are cut off from the other servers, and the cluster saves a change
without them. One agent restarts while it can't reach its own site for 2 s, and so uses another.
It then takes no time from its own site's servers, though they answer and steer their scope.
`control` leaves the change out."""
from time import sleep

from net import Net, sys, verdict

with Net([3, 2, 2], hosts=[4, 0, 0], burst=1, remote=False) as w:
    w.up()
    home = ["a1", "a2", "a3"]
    w.cut(home, [n for n in w.core if n not in home] + ["admin"])
    sleep(2)
    if "control" not in sys.argv and w.admin("settings", "set", "--host-site", "z", t=10):
        print("could not set the scene:", w.said)
        sys.exit(2)
    sleep(2)
    restarted = w.hosts[:3]
    w.cut(restarted, home)
    w.kill(*restarted)
    w.start(*restarted)
    sleep(2)
    w.link(restarted, home, 2, 0)
    for seconds in (6, 12, 18):
        sleep(6)
        widths = {h: w.width(h, "site") for h in w.hosts}
        print(f"{seconds} s later, in the site's scope: {widths}")
    wide = [h for h in restarted if widths[h] > 5]
    verdict(False, f"past 5 ms: {wide}", late=wide)
