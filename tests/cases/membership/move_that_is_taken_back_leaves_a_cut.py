"""Right: once faults end, the cluster returns by itself (C37), every read is within the limit after
3 s (C7), and `status` names only the paths that do drop large packets (C53).
Trigger: a server of a site of two is moved to an address that the steerer's site can't reach, as
when a firewall doesn't know it yet. After 5 s the operator moves it back, and no link is cut any
more. In the control the new address is open to all."""

import json
import re
import signal
import socket
import sys
import time

from verdicts import require_soundness
from world import MS, World, until, verdict

EAST, WEST = ["a1", "a2", "a3"], ["b1", "b2"]
control = "control" in sys.argv
with World(relayed=True) as w:
    signal.alarm(200)
    for near in EAST:
        for far in (*WEST, "new", "h1"):
            link = w.number(near), w.number(far)
            w.delays[link] = w.delays[link[::-1]] = 10
    w.software_clocks()
    sites = dict.fromkeys(EAST, "a") | dict.fromkeys(WEST, "b")
    w.init(sites, "--expected-half-width", "cluster,25")
    w.start(*sites)
    w.host("h1", "b")
    w.healthy()
    until(lambda: w.admin("steer", "transfer", "a1").returncode == 0, 10, "a1 doesn't steer")

    def half_width() -> float:
        done = w.cli("now", "--page", w.shm / "h1.page", "--scope", "site", "--json")
        return json.loads(done.stdout)["half_width_ns"] / MS if done.returncode == 0 else 250

    until(lambda: half_width() < 5, 20, "the host isn't narrow")
    before = half_width()
    new = w.number("new")
    for port in (w.port, w.port + 1):
        front = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        front.bind((f"{w.public}.{new}", port))
        w.fronts[front] = (new, port, None, None)
    if not control:
        w.cut(["new"], EAST)
    config = w.dir / "prod/servers/b2/server.toml"
    original = config.read_text()
    moved = re.sub(r"(?m)^address = .*$", f'address = "{w.address("new")}"', original)
    moved = re.sub(r"(?m)^listen = .*$", f'listen = "{w.real}.{new}:{w.port}"', moved)
    for text, seconds in ((moved, 5), (original, 55)):
        w.kill("b2")
        config.write_text(text)
        w.start("b2")
        time.sleep(seconds)
        if text == moved:
            until(lambda: "b2 has moved" in (w.dir / "b1.log").read_text(), 5, "b1 sees no move")
            w.kill("b2")
            w.cuts = set()

    widths = []
    for _ in range(10):
        widths.append(half_width())
        time.sleep(0.5)
    looks = [w.status().get("warnings", []) for _ in range(3)]
    blamed = [[text for text in look if "MTU" in text or "cut" in text] for look in looks]
    print(*blamed[-1], sep="\n")
    require_soundness()
    verdict(
        all(blamed),
        f"a minute after the move was taken back, status {'blames' if all(blamed) else 'clears'}"
        f" the network, and the host has at least {min(widths):.2f} ms in its site's scope, where"
        f" it had {before:.2f}",
        late=min(widths) > 5,
    )
