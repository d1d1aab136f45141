"""Right: reads are in order (B1, C1), also after disks are restored (C32, C44). No era and no
change of members is missed, and no copy of a server runs. Trigger: site b is cut off while site a
steers on, and their wall clocks drift 40 ms apart. Then a's three servers lose their disks, and
come back on backups from before the cut. The agent of a's host is stopped, and programs read on.
The control brings them back with empty disks."""
from time import sleep

from net import MS, Net, sys, until, verdict

with Net([3, 2], hosts=[1, 1], remote=False, burst=0, drift=0.1) as w:
    site = ["a1", "a2", "a3"]
    for name in w.servers:
        w.bend(name, lambda clock: clock.__setitem__(7, 0))
    w.up()
    backups = {name: w.state(name).read_bytes() for name in site}
    sleep(6)
    w.cut(w.insite("b"), w.insite("a"))
    for name in w.servers:
        w.jump(name, wall=-20 * MS if name in site else 20 * MS)
    sleep(40)
    if w.width("ha1") > 5:
        print("could not set the scene: site a did not steer on")
        sys.exit(2)
    w.kill("ha1")
    w.off(*site)
    for name in site:
        w.disk(name, None if "control" in sys.argv else backups[name])
    w.heal()
    frames = len(w.events("frame_committed"))
    w.start(*site)
    until(lambda: len(w.events("frame_committed")) > frames + 20, 15, "no frames")
    sleep(2)
    widths = w.widths()
    counts = w.finish()
    verdict(
        counts["order"],
        f"{counts['order']} reads out of order, by up to {counts['max_order_ms']:.2f} ms;"
        f" half-widths {widths}",
    )
