"""Right: a handle that has seen all clocks go back past the last sync refuses until the next sync
(C24), and one that has seen a forward wall step covers it until then (C25).
Trigger: with their agents down, one host's clocks go back by 2 s, and another's wall clock steps
back before a freeze of 200 ms. The agents restart, cut off, and each witness jumps by 50 us. The
control leaves that jump out."""
import sys
from time import sleep

from net import MS, Net, verdict

HOSTS = ["ha2", "ha3"]


def out_of_order(w):
    spans = [(w.now("ha1"), w.now(host)) for host in HOSTS]
    return [max(first[0] - second[1], 0) // MS if second else 0 for first, second in spans]


with Net([3], hosts=3, remote=False, burst=0, drift=0.3) as w:
    w.up()
    w.finish()
    w.cut(HOSTS)
    w.kill(*HOSTS)
    sleep(1)
    w.jump("ha2", -2000 * MS, -2000 * MS, -2000 * MS)
    w.jump("ha3", wall=-1000 * MS)
    out_of_order(w)
    sleep(2.5)
    w.jump("ha3", -200 * MS, -200 * MS, 0)
    out_of_order(w)
    w.start(*HOSTS)
    sleep(2)
    before = out_of_order(w)
    if "control" not in sys.argv:
        for host in HOSTS:
            w.jump(host, witness=50_000)
    sleep(2)
    after = out_of_order(w)
    verdict(
        any(before + after),
        f"with no sync, the two hosts read {before} ms out of order, and later {after} ms",
    )
