"""Right: stamps are ordered across hosts (B1), also when the servers are moved to other machines
and back.
Trigger: copies of all servers run for a while, and steer the time toward their wall clocks. Then
the originals start on their notes, and only a new host reaches them. In the control the old hosts
reach them too."""

import shutil
import sys
import time

from world import BIN, World, disorder, until, verdict

S, H = ["s1", "s2", "s3"], ["h1", "h2", "h3"]
with World(relayed=True) as w:
    w.one_site(S, H, "a")
    time.sleep(2)
    w.kill(*S)
    originals = dict(w.argv)
    for name in S:  # another machine: a copy of the disk, no note, and a wall clock that leads
        shutil.copytree(w.dir / "prod/servers" / name, w.dir / "copies" / name)
        path = w.dir / "copies" / name / "server.toml"
        text = path.read_text().replace(f'{w.shm}/{name}"', f'{w.shm}/{name}-copy"')
        path.write_text(text.replace(f'#{w.number(name)}"', f'#{w.number(name + "-copy")}"'))
        w.jump(name + "-copy", wall=10**9)
        w.argv[name] = [BIN / "spanclock-server", "--config", path]
    w.start(*S)
    w.healthy()
    time.sleep(45)
    w.kill(*S)
    if sys.argv[1:] != ["control"]:
        w.cut(H, S)
    w.argv = originals
    w.start(*S)
    w.host("new", "a")
    until(lambda: w.now("new"), 15, "the new host doesn't read")
    time.sleep(6)
    count, worst = disorder(w.reads)
    verdict(count, f"{count} of {len(w.reads)} reads are out of order, by up to {worst:.2f} ms")
