"""Servers of `net` that are moved to copies of their disks, or go back to old ones."""

import shutil
from time import sleep

from net import MS, Net, until, verdict


def move_to_copies(w: Net, port: int = 7340) -> dict[str, list[object]]:
    """Each server will next start on another machine, with a copy of its disk and no note. Put
    the result in `w.argv` to go back to the originals."""
    originals = dict(w.argv)
    for number, name in enumerate(w.servers, 100):
        copy = f"{name}-copy"
        shutil.copytree(w.state(name).parent, w.D / copy)
        text = (w.D / f"{name}.toml").read_text().replace(f"c/servers/{name}/data", copy)
        text = text.replace(f'/{name}"', f'/{copy}"').replace(f"#{w.num[name]}", f"#{number}")
        (w.D / f"{copy}.toml").write_text(text.replace(":7340", f":{port}"))
        w.argv[name] = [*originals[name][:-1], w.D / f"{copy}.toml"]
        w.num[copy] = number
    return originals


def begin_era_on_copies(w: Net) -> None:
    """Their wall clocks are fast, so that the era begins at once, and far above the last."""
    for name in w.servers:
        w.jump(f"{name}-copy", wall=1_200_000 * MS)
    w.start(*w.servers, *w.hosts)
    until(lambda: w.status().get("steerer"), 10, "the copies elect nobody")
    w.admin("recover", "--no-host-survived", "--yes", t=15)
    until(lambda: all(map(w.now, w.hosts)), 15, "the copies begin no era")


def start_beside_and_judge(w: Net, hosts: list[str]) -> None:
    """Starts the servers where they reach these hosts alone, and judges the order of all reads."""
    w.cut([host for host in w.hosts if host not in hosts])
    w.link(hosts, w.servers, 2, 0)
    frames = len(w.events("frame_committed"))
    w.start(*w.servers)
    until(lambda: len(w.events("frame_committed")) > frames + 20, 15, "no frames")
    sleep(2)
    widths = [w.width(host) for host in w.hosts]
    counts = w.finish()
    verdict(
        counts["order"],
        f"{counts['order']} reads out of order, by up to {counts['max_order_ms']:.2f} ms;"
        f" half-widths {widths}",
    )
