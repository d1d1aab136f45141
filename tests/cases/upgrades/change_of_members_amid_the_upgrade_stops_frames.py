"""Right: this release runs beside 0.7.0 (docs/upgrades.md), and hosts stay under 5 ms through a
change of members (B2).
Trigger: site a's three servers are upgraded from 0.7.0, and site b's four not yet. Site a is cut
off for 3 s, and so has a lease (a stall can do the same). Later a1 steers, and a server is added to
site a. In the control all seven are upgraded first. With `rollback` they are too, and b1 goes back
to 0.7.0 after the change. With `0.7.0` none is upgraded."""

import sys
from time import sleep

import net
from net import until, verdict
from upgrading import THIS, cluster_of, programs, replace, roll

with cluster_of("0.7.0", 3, 4, hosts=1, spares={"a4": "a"}, drift=0.9) as w:
    w.up()
    if "0.7.0" not in sys.argv:
        net.B = THIS
        roll(w, w.core if {"control", "rollback"} & set(sys.argv) else w.core[:3])
    w.cut(w.insite("a"))
    sleep(3)
    w.heal()
    until(w.whole, 20, "the cluster does not heal")
    until(lambda: w.status().get("steerer") == "a1" or w.admin("steer", "transfer", "a1") == 0, 20)
    sleep(3)
    w.argv["a4"][0] = net.B + "spanclock-server"
    w.state("a4").parent.mkdir(parents=True, exist_ok=True)
    w.start("a4")
    codes = [w.member("add", "a4", t=10)]
    sleep(5)
    if "rollback" in sys.argv:
        replace(w, "b1", programs("0.7.0"))
    sleep(45)
    print(w.cli("status").stdout)
    print(*(w.D / "b1.log").read_text().splitlines()[-4:], sep="\n")
    widths, whole = w.widths(), w.whole()
    codes.append(w.admin("settings", "set", "--poll-ms", 150, t=8))
    verdict(max(widths.values()) > 5 or any(codes) or not whole,
            f"the addition and a later change exit {codes}; the hosts have {widths} ms;"
            f" {'all' if whole else 'not all'} servers follow")
