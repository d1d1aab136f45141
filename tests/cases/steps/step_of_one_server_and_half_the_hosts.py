"""A forward step on one server costs its service for 250 ms, and one on a host lasts until its next
sync. Spans are then under 5 ms, as the other server and three hosts kept the time (C26, C25, C6,
C7).
Trigger: in a sole site of two servers and six hosts, the wall clocks of one server and three
hosts step forward by 100 ms together. The control steps the same machines, the hosts 3 s after
the server."""
import sys
from time import sleep

from net import MS, Net, verdict

with Net([2], hosts=6, burst=1, remote=False) as w:
    w.up(6)
    w.jump("a2", wall=100 * MS)
    sleep(3 * ("control" in sys.argv))
    for host in w.hosts[:3]:
        w.jump(host, wall=100 * MS)
    sleep(25)
    widths = {host: w.width(host) for host in w.hosts}
    verdict(
        False, f"half-widths in ms, 25 s after the step: {widths}", late=max(widths.values()) > 5
    )
