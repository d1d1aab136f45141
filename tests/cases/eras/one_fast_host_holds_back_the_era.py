"""After a power cut, an era waits only while the servers' wall clocks are behind MOST hosts'
(docs/guarantees.md), and one wild host is outvoted.
Trigger: an hour after a power cut, one host of seven boots with its wall clock nine hours fast (a
hardware clock in local time). It is the only host of a site of six servers, one of which hears no
other. No link is cut, and all other clocks are right. The operator runs the `recover
--no-host-survived` that `status` names. In the control that clock is right too."""

import sys
import time

from world import World, until, verdict

SERVERS = {f"{site}{n}": site for site in "ab" for n in range(1, 7)}
HOSTS = {**{f"h{n}": "a" for n in range(6)}, "fast": "b"}
HOUR = 3600 * 10**9


def start_all(w):
    w.start(*SERVERS)
    for name, site in HOSTS.items():
        w.host(name, site)


def wait(w):
    return until(lambda: w.status().get("waits"), 10, "no wait")[0]


with World() as w:
    w.software_clocks()
    for name in [*SERVERS, *HOSTS]:  # the story begins an hour ago
        w.jump(name, wall=-HOUR)
    w.init(SERVERS)
    start_all(w)
    until(lambda: all(map(w.now, HOSTS)), 20, "no time")
    time.sleep(1)
    w.power_off(*SERVERS, *HOSTS)
    for name in [*SERVERS, *HOSTS]:
        w.jump(name, wall=HOUR)
    if "control" not in sys.argv:
        w.jump("fast", wall=9 * HOUR)
    start_all(w)
    time.sleep(6)
    before = wait(w)
    print(before)
    done = w.admin("recover", "--no-host-survived", "--yes")
    until(lambda: done.returncode == 0, 0.1, done.stderr)
    if until(lambda: all(map(w.now, HOSTS)), 40):
        verdict(False, "the hosts read")
    print(after := wait(w))
    verdict(
        True,
        f"{before['left_ns'] / 1e9:.0f} s were left before `recover`; 40 s after it no host reads,"
        f" and {after['left_ns'] / 1e9:.0f} s are left",
    )
