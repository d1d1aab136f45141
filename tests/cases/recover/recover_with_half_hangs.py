"""Right: `recover` goes on with half of the members, none rebooted, which all reach each other
(C43, O11).
Trigger: one server's process is down while s4 is added. Then the two others are lost, and that
server is started again.
The control leaves it running."""

import sys
import time
from functools import reduce

from world import World, verdict

control = sys.argv[1:] == ["control"]


def id_of(name):
    return reduce(lambda h, c: (h ^ c) * 0x100000001B3 % 2**64, name.encode(), 0xCBF29CE484222325)


# of two survivors, the command asks the lower id
stale, *lost, joiner = sorted(["s1", "s2", "s3", "s4"], key=id_of)
with World() as w:
    w.software_clocks()
    w.init({name: "a" for name in (stale, *lost)})
    w.start(stale, *lost)
    w.healthy()
    for name in ("h1", "h2", "h3"):
        w.host(name, "a")
    assert w.admin("steer", "transfer", lost[0]).returncode == 0
    if not control:
        w.kill(stale)
    w.join(joiner, "a")
    time.sleep(1)
    w.power_off(*lost)
    if not control:
        w.start(stale)
    time.sleep(5)
    codes = []
    while len(codes) < 3 and 0 not in codes:
        done = w.admin("recover", "--yes")
        codes.append(done.returncode)
    print((done.stderr + done.stdout).strip().splitlines()[-1])
    after = w.status()
    verdict(
        not after["steerer"],
        (
            f"recover exits {codes}; steerer {after['steerer']}; {after['answered']} of"
            f" {len(after['members'])} answer"
        ),
    )
