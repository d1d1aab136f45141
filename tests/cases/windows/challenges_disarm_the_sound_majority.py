"""Right: most hosts are sound, so their vote narrows servers that have covered a freeze. The frozen
minority is then set right, and reports a window (C7, C28).
Trigger: three servers and three of seven hosts are frozen for 300 ms, and only the servers' wall
clocks are set right. The four sound hosts poll one after another, so each is challenged while it is
among under three that are ahead. The control freezes no host."""

from time import sleep

from net import MS, Net, raw, sys, verdict

with Net([3], hosts=7, remote=False, burst=0, drift=0.3) as w:

    def set_servers_wall_clocks():
        for server in w.core:
            w.jump(server, wall=raw() - began)

    w.up()
    w.finish()
    frozen = [] if "control" in sys.argv else w.hosts[:3]
    for attempt in range(1, 7):  # it depends on the order of the polls
        began = raw()
        w.freeze(w.core + frozen, 0.3, wall_set_right=False, then=set_servers_wall_clocks)
        sleep(5)
        if w.widths()["a"] > 5:
            sleep(15)
            break
    sound, other = w.now("ha7"), w.now("ha1")
    print("windows:", [w.doubts(host) for host in w.hosts])
    print(f"ha1's upper edge is {(sound[1] - other[1]) / MS:.0f} ms below ha7's")
    widths = [w.width(host) for host in w.hosts]
    verdict(
        False, f"after freeze {attempt}, the half-widths stay at {widths}", late=max(widths) > 20
    )
