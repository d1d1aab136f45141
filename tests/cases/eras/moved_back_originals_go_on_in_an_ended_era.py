"""Right: originals that the hosts can reach don't steer an era that their copies have ended (B1,
C4). No link is cut, the poll is the default, and the hosts' seeds name the originals all along.
Trigger: the copies ran at other addresses, as in the usual move, and began an era. A script stops
them and starts the originals. In the control the originals are rebooted first."""

import json
import re
import sys
from time import sleep

from copies import begin_era_on_copies, move_to_copies
from net import MS, Net, until, verdict

with Net([3, 3], hosts=[3, 0], remote=False, burst=0, drift=0.1) as w:
    w.up()
    w.finish()
    w.kill(*w.servers)
    w.off(*w.hosts)
    seeds = json.dumps([f"{w.addr(name)[:-4]}{at}" for name in w.servers for at in (7340, 7350)])
    for path in w.D / "c/admin.toml", w.D / "c/hosts/a/agent.toml":
        path.write_text(re.sub(r"seeds = \[[^]]*\]", f"seeds = {seeds}", path.read_text()))
    originals = move_to_copies(w, 7350)
    begin_era_on_copies(w)
    sleep(2)
    w.kill(*w.servers)
    w.argv = originals
    if "control" in sys.argv:
        w.off(*w.servers)
    w.start(*w.servers)
    sleep(6)
    w.off("ha3")
    w.start("ha3")
    until(lambda: w.now("ha3"), 10, "the rebooted host doesn't read")
    first, second = w.now("ha1"), w.now("ha3")
    knew = any("copies have run" in (w.D / f"{name}.log").read_text() for name in w.servers)
    verdict(
        first[0] > second[1],
        f"the later read is {(first[0] - second[1]) / MS:.0f} ms below the earlier;"
        f" the steerer had logged that copies have run: {knew}",
    )
