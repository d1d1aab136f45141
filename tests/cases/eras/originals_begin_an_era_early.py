"""Right: no era begins while a read of the last can succeed (B1, C4), also after going back to the
originals "where the hosts can reach them" (runbook). Trigger: the servers' network fails, and after
a while the operator stops them and starts copies elsewhere, which steer. Later the originals start
again, and all hosts reach them. The control moves them before their network fails."""
import os
import shutil
from time import monotonic, sleep

from net import Net, sys, until, verdict

with Net([3], hosts=4, refuse_ms=10, remote=False, burst=0, drift=0.1) as w:
    w.up()
    era = w.status()["era"]
    stopped = monotonic()
    if "control" not in sys.argv:
        for name in w.servers:
            w.cut([name])
        sleep(23)
    w.kill(*w.servers)
    w.heal()
    originals = dict(w.argv)
    for number, name in enumerate(w.servers, 100):  # another machine: a cloned volume, no note
        shutil.copytree(w.state(name).parent, w.D / f"{name}-copy", copy_function=os.link)
        text = (w.D / f"{name}.toml").read_text().replace(f"c/servers/{name}/data", f"{name}-copy")
        text = text.replace(f'/{name}"', f'/{name}-copy"').replace(f"#{w.num[name]}", f"#{number}")
        (w.D / f"{name}-copy.toml").write_text(text)
        w.argv[name] = [*originals[name][:-1], w.D / f"{name}-copy.toml"]
    w.start(*w.servers)
    until(lambda: w.status().get("steerer"), 10)
    # The originals ran until just now, but could not steer.
    w.cli("recover", "--yes", "--down-for", f"{int(monotonic() - stopped)}s", t=8)
    sleep(28 if "control" in sys.argv else 5)
    if not w.whole() or max(map(w.width, w.hosts)) > 2:
        print("could not set the scene: the copies don't serve")
        sys.exit(2)
    w.kill(*w.servers)
    w.argv = originals
    w.start(*w.servers)
    until(lambda: w.status().get("era", era) != era, 25)
    sleep(1.5)
    windows = sum(map(w.doubts, w.hosts))
    counts = w.finish()
    verdict(
        counts["order"],
        f"{counts['order']} reads out of order, by up to {counts['max_order_ms'] / 1000:.0f} s;"
        f" {windows} sound hosts report a doubtful window",
    )
