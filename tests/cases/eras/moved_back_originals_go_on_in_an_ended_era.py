"""Right: originals that the hosts can reach don't steer an era that their copies have ended (B1,
C4). No link is cut, the poll is the default, and the hosts' seeds name the originals all along.
Trigger: the copies ran at other addresses, as in the usual move, and began an era. A script stops
them and starts the originals. In the control the originals are rebooted first."""

import json
import re
import shutil
import sys
from time import sleep

from net import MS, Net, until, verdict

with Net([3, 3], hosts=[3, 0], remote=False, burst=0, drift=0.1) as w:
    w.up()
    w.finish()
    w.kill(*w.servers)
    w.off(*w.hosts)
    originals = dict(w.argv)
    seeds = json.dumps([f"{w.addr(name)[:-4]}{at}" for name in w.servers for at in (7340, 7350)])
    for path in w.D / "c/admin.toml", w.D / "c/hosts/a/agent.toml":
        path.write_text(re.sub(r"seeds = \[[^]]*\]", f"seeds = {seeds}", path.read_text()))
    for number, name in enumerate(w.servers, 100):  # another machine: a copy of the disk, no note
        shutil.copytree(w.state(name).parent, w.D / f"{name}-copy")
        text = (w.D / f"{name}.toml").read_text().replace(f"c/servers/{name}/data", f"{name}-copy")
        text = text.replace(f'/{name}"', f'/{name}-copy"').replace(f"#{w.num[name]}", f"#{number}")
        (w.D / f"{name}-copy.toml").write_text(text.replace(":7340", ":7350"))
        w.argv[name] = [*originals[name][:-1], w.D / f"{name}-copy.toml"]
        # Its wall clock is fast, so that the copies' era begins at once, and far above the last.
        w.num[f"{name}-copy"] = number
        w.jump(f"{name}-copy", wall=1_200_000 * MS)
    w.start(*w.servers, *w.hosts)
    until(lambda: w.status().get("steerer"), 10, "the copies elect nobody")
    w.admin("recover", "--no-host-survived", "--yes", t=15)
    until(lambda: all(map(w.now, w.hosts)), 15, "the copies begin no era")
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
