"""Servers that wait for an era are moved to copies and back, and then get old datagrams."""

import os
import shutil
import socket
import sys
from collections.abc import Callable
from time import monotonic, sleep

from net import MS, Net, until, verdict

SERVER_CHANNEL = 3
SO_RCVBUFFORCE = 33


def open_tap() -> socket.socket:
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
    tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
    tap.bind(("mirror", 3))
    return tap


def overhear(during: Callable[[], object]) -> list[bytes]:
    """What the servers send each other meanwhile, as IP packets."""
    seen = []
    with open_tap() as tap:
        tap.setblocking(False)
        during()
        try:
            while p := tap.recv(2048):
                if len(p) > 30 and p[9] == 17 and p[13] == 1 and p[29] == SERVER_CHANNEL:
                    seen.append(p)
        except BlockingIOError:
            pass
    return seen


def play(stop_and_overhear: Callable[[Net], list[bytes]]) -> None:
    """Calls that once the servers wait, after a power cut. `control` drops what it returns."""
    with Net([3], hosts=3, refuse_ms=10, remote=False, burst=5, drift=0.1) as w:
        w.up()
        copies = {f"{name}-copy": number for number, name in enumerate(w.servers, 100)}
        w.num.update(copies)
        w.off(*w.servers, *w.hosts)
        for name in [*w.servers, *w.hosts, *copies]:  # the power is off for two minutes
            w.jump(name, wall=120_000 * MS + 300 * MS * (name == "a3"))
        w.start(*w.servers, *w.hosts)
        until(lambda: w.status().get("steerer"), 10, "no steerer")
        late = stop_and_overhear(w)

        originals = dict(w.argv)
        for name, (copy, number) in zip(w.servers, copies.items()):  # a cloned volume, no note
            shutil.copytree(w.state(name).parent, w.D / copy, copy_function=os.link)
            text = (w.D / f"{name}.toml").read_text().replace(f"c/servers/{name}/data", copy)
            text = text.replace(f'/{name}"', f'/{copy}"').replace(f"#{w.num[name]}", f"#{number}")
            (w.D / f"{copy}.toml").write_text(text)
            w.argv[name] = [*originals[name][:-1], w.D / f"{copy}.toml"]
        w.start(*w.servers)
        until(lambda: w.status().get("steerer"), 10, "the copies have no steerer")
        w.admin("recover", "--yes", "--no-host-survived", t=15)
        until(lambda: max(map(w.width, w.hosts)) < 2, 10, f"the copies don't serve: {w.said}")
        w.kill(*w.servers)

        fresh, survivor, *_ = w.hosts
        w.cut(w.hosts[1:])
        w.off(fresh)
        w.argv = originals
        w.start(*w.servers, fresh)
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for _ in range(0 if "control" in sys.argv else 10):  # until the servers listen
                for p in late:
                    sender.sendto(p[28:], (f"10.1.0.{p[19]}", p[22] << 8 | p[23]))
                sleep(0.05)
        began = monotonic()
        until(lambda: w.now(fresh) or not w.now(survivor), 40)
        early, took = w.now(survivor), monotonic() - began
        sleep(1)
        counts = w.finish()
        verdict(
            early or counts["order"],
            f"after {took:.0f} s, {'an era began' if early else 'the old spans ended first'};"
            f" {counts['order']} reads out of order, by up to {counts['max_order_ms']} ms",
        )
