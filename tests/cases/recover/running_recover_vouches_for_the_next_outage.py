"""Right: the claim of `recover` lapses with the steerer's term (O11), and reboots and cuts never
give a wrong span (B1, C1, C4).
Trigger: after a power cut the operator gives a true `--no-host-survived --trust-wall-clocks`. An
era begins, but the replies to the command are lost for 2 s. Then the servers reboot again, and half
of the hosts are cut off. The command, still within its default timeout, takes a new ticket and
repeats its word for this second outage, which those hosts did survive. That reboot leaves the
servers' wall clocks 200 ms slow, as a hardware clock may. In the control the reply arrives, and the
rest is the same."""

import sys
from time import sleep

from net import MS, Net, until, verdict
from ordering import Recover

with Net([3], hosts=6, burst=5, drift=0.3, remote=False) as w:
    early, late = w.hosts[:3], w.hosts[3:]
    w.up()
    w.off(*w.core, *w.hosts)
    sleep(2)
    w.start(*w.core, *early)
    until(lambda: w.status().get("steerer"), 20, "the servers don't come back")
    sleep(4)
    command = Recover(w, "--no-host-survived", "--trust-wall-clocks")
    if "control" not in sys.argv:
        w.cut(w.core, ["admin"], both=False)
    until(lambda: all(map(w.now, early)), 8, "the word was not taken")
    sleep(1)
    w.off(*w.core)
    w.heal()
    w.cut(early)
    for n in w.core:
        w.jump(n, wall=-200 * MS)
    w.start(*w.core, *late)
    code = command.exit_code()
    until(lambda: all(map(w.now, late)), 8)
    sleep(1)
    eras = sum((w.D / f"{n}.log").read_text().count(" begins\n") for n in w.core) - 1
    seen = w.finish()
    verdict(
        seen["order"],
        f"one recover began {eras} era(s), and exits {code}; {seen['order']} of {seen['reads']}"
        f" reads are out of order, by up to {seen['max_order_ms']} ms",
    )
