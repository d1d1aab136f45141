"""Right: reads, ids, commit waits, the queue, watermarks and remote reads keep their order in every
scope, before a cut, in it and after it, and the site's own scope comes back after each fault.
Trigger: the site is cut off. Each of its servers is paused, then all reboot once the permit has run
out, and then the whole site loses power. In the control, only the pauses happen."""

import os
import signal
import sys
from time import sleep

from net import Net, until, verdict

control = sys.argv[1:] == ["control"]
os.environ["STREAMS"] = "1"
SERVERS, HOSTS = ["a1", "a2", "a3"], ["ha1", "ha2", "ha3", "ha4"]
FLAGS = ["--region", "r1,a,b"]
broken: list[str] = []


def expect_time(when: str, *scopes: str) -> None:
    if not until(lambda: all(net.now(host, scope) for host in HOSTS for scope in scopes), 30):
        broken.append(f"no time {when}")
    sleep(1)


def reboot(*nodes: str) -> None:
    net.off(*nodes)
    net.start(*nodes)


with Net([3, 4], hosts=[4, 1], flags=FLAGS, burst=10) as net:
    net.up()
    if not control:
        net.cut([*net.insite("a"), "admin"])
    for server in SERVERS:
        net.sig(signal.SIGSTOP, server)
        sleep(0.6)
        net.sig(signal.SIGCONT, server)
    if not control:
        sleep(9)
        reboot(*SERVERS, "ha1")
        expect_time("from the hosts", "site")
        reboot(*SERVERS, *HOSTS)
        sleep(2)
        net.heal()
    expect_time("at the end", "cluster", "r1", "site")
    counts = net.finish()
judged = {k: counts[k] for k in "cluster region site remote waits queued watermarks".split()}
until(lambda: all(judged.values()), 0.1, f"too little was recorded: {judged}")
broken += filter(counts.get, "order commit_wait overwide too_slow too_fast ids watermark".split())
verdict(bool(broken), f"of {judged}, these are broken: {broken}")
