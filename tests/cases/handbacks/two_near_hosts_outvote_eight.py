"""Right: rebooted servers take the right time back while most of the hosts that hand it back are
right (B1; N7; docs/safety.md "Assume", docs/guarantees.md "Exposures"). Trigger: while all three
servers reboot, 2 of 10 hosts are frozen for 8 ms. They are two of the three in the servers' site;
seven sound ones stand in a site 16 ms away. The control has no freeze."""
from time import sleep

from net import MS, Net, raw, sys, until, verdict

control = "control" in sys.argv
with Net([3, 0], hosts=[4, 7], rtt_ms=16, remote=False, burst=0, drift=0.3) as w:
    # its page goes on, by its own sound clocks
    w.up()
    w.finish()
    w.kill("ha4")
    w.off(*w.core)
    sleep(1)
    if not control:
        for h in ("ha1", "ha2"):
            w.jump(h, -8 * MS, -8 * MS, -8 * MS)
    w.start(*w.core)
    began = raw()
    worst = last = 0
    until(w.whole, 10, "the servers did not come back")
    while raw() - began < 8 * 10**9:
        first, second = w.now("ha4"), w.now("ha3")
        if first and second and second[1] < first[0]:
            last, worst = raw() - began, max(worst, first[0] - second[1])
        sleep(0.002)
    print("doubtful windows:", {h: w.doubts(h) for h in w.hosts if h != "ha4"})
    verdict(
        worst,
        (
            f"two sound hosts read out of order by up to {worst / MS:.2f} ms, until"
            f" {last / 1e9:.1f} s after the servers came back"
        ),
    )
