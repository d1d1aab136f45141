"""Right: without a key, a replayed packet causes no change (S2); a refused command has done nothing
(O2, O11); one epoch steers (B4); a saved change stays (B5). Trigger: `recover` on a cut-off
minority is rightly refused (exit 1), since a host shows that the others steer. The cut between the
sites then becomes complete, and ONE datagram of the refused command comes again, about 10 s late.
`control` leaves that datagram out."""
import socket
import threading
from time import sleep

from net import MS, Net, raw, sys, until, verdict

SO_RCVBUFFORCE = 33

with Net([3, 2], hosts=3, remote=False, burst=5) as n:
    # wall clocks differ, as they may
    for s in n.servers:
        n.jump(s, wall=(300 if s[0] == "b" else -300) * MS)
    n.up()
    a, b = ["a1", "a2", "a3"], ["b1", "b2"]
    until(lambda: n.admin("steer", "transfer", "a1") == 0, 10, "a1 doesn't steer")
    n.cut(a, b + ["admin"])
    sleep(6)
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3))
    tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    tap.bind(("mirror", 3))
    tap.settimeout(30)
    orders, over = [], False

    def listen():  # an administrator's request (channel 4) to recover (4), with a ticket
        while not over:
            p = tap.recv(2048)
            if (
                len(p) > 70
                and p[9] == 17
                and p[13] == 1
                and p[29] == 4
                and p[58] == 4
                and any(p[59:67])
            ):
                orders.append(p)

    threading.Thread(target=listen, daemon=True).start()
    code = n.admin("recover", "--yes", "--down", ",".join(a), t=15)
    said = n.said.strip()
    until(lambda: code == 1 and "still steer" in said, 0.1, f"not refused: {code} {said}")
    until(lambda: orders, 10, "the order was not recorded")  # the listener may lag behind
    over = True
    n.cut(n.insite("b"), n.insite("a"))
    n.cut(["admin"], b)
    n.link(["admin"], a, 2, 0)
    sleep(8)
    until(
        lambda: n.admin("settings", "set", "--poll-ms", 150) == 0, 5, "the majority takes no change"
    )
    if "control" not in sys.argv:
        p = orders[-1]
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM).sendto(
            p[28:], (f"10.1.0.{p[19]}", p[22] << 8 | p[23])
        )
    sleep(10)
    widths = n.widths()
    since = raw()
    sleep(2)
    steering = sorted({e["server"] for e in n.events("frame_committed") if e["raw_ns"] > since})
    n.heal()
    sleep(6)
    after = n.status()
    members = sorted(m["name"] for m in after.get("members", []))
    counts = n.finish()
    verdict(
        len(steering) > 1 or len(members) != 5,
        (
            f"recover exited {code} (refused); servers committing frames at once: {steering};"
            f" members after the network is mended: {members}; poll_ms, saved as 150:"
            f" {after.get('settings', {}).get('host_poll_ns', 0) // MS}; half-widths {widths};"
            f" reads out of order: {counts.get('order')}, by up to {counts.get('max_order_ms')} ms"
        ),
    )
