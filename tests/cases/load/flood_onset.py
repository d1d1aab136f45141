"""Right: healthy hosts stay under 5 ms in a storm of valid requests (B2, B6;
flood-of-ten-times-capacity.toml expects it).
Trigger: ten times what three servers can answer, begun at once. A host that happens to get no reply
never hears the pace, takes the silence for a crash, and slows to under 4 requests a second. Needs
four cores. `control` leaves the storm out."""
import os
import re
import socket
import subprocess as sp
import time
import urllib.request as web
from pathlib import Path
from time import sleep

from net import B, Net, sys, until, verdict

cores = [str(c) for c in sorted(os.sched_getaffinity(0))[-4:]]
until(lambda: len(cores) == 4, 0.1, "fewer than four cores")
os.sched_setaffinity(0, {int(cores[0])})
with Net([3], hosts=3, direct=True, remote=False, burst=1) as n:
    sp.run(["cc", "-O2", Path(__file__).with_suffix(".c"), "-o", n.D / "flood"], check=True)
    for s in n.core:  # the servers share one core
        f = n.D / f"{s}.toml"
        f.write_text(f'http="10.1.0.{n.num[s]}:7342"\n' + f.read_text())
        n.argv[s] = ["taskset", "-c", cores[1], *n.argv[s]]
    n.up()
    hosts = [f"more{k}" for k in range(400)]
    for h in hosts:
        n.argv[h] = [
            B + "spanclock-agent",
            "--config",
            n.D / "c/hosts/a/agent.toml",
            "--page",
            n.M / f"{h}.page",
        ]
    n.start(*hosts)

    def calm():
        return until(lambda: max(n.width(h) for h in hosts) < 0.5, 20, "the hosts are not narrow")

    def copy_a_request(*sizes):
        with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800)) as tap:
            tap.bind(("lo", 0))
            while not (
                (p := tap.recv(2048))[9] == 17
                and p[29:30] == b"\1"
                and len(p) - 28 in sizes
                and p[28 + 319] == 0
            ):
                pass
        (n.D / "request").write_bytes(p[28:])

    def storm(seconds, rate):
        return [
            sp.Popen(
                [
                    "taskset",
                    "-c",
                    c,
                    n.D / "flood",
                    n.D / "request",
                    str(seconds),
                    str(rate / 2),
                    *[f"10.1.0.{n.num[s]}" for s in n.core],
                ],
                stdout=sp.PIPE,
            )
            for c in cores[2:]
        ]

    def sent(senders):
        return sum(float(f.communicate()[0]) for f in senders)

    def count(text, name):
        return float(re.search(rf"(?m)^spanclock_\w+_{name}_total\S* (\S+)", text)[1])

    def replies():
        return count(
            web.build_opener(web.ProxyHandler({}))
            .open("http://10.1.0.1:7342/metrics")
            .read()
            .decode()
            .replace("server_kernel", " ")
            .replace("server_timeless", " ")
            .replace("server_unsent", " "),
            "replies",
        )

    def asked(h):
        return [
            count(
                sp.getoutput(f"{B}spanclock metrics --page {n.M}/{h}.page").replace(
                    "host_stale", " "
                ),
                k,
            )
            for k in ("requests", "replies")
        ]

    calm()
    copy_a_request(352, 464)
    sent(storm(1, 400_000))
    copy_a_request(352)
    before = replies()
    sent(storm(2, 400_000))
    sleep(0.5)
    capacity = (replies() - before) / 2
    for attempt in range(1, 2 if "control" in sys.argv else 4):
        sleep(9)
        calm()
        before = replies()
        senders = [] if "control" in sys.argv else storm(17, 10 * capacity)
        end, top, first, seen = time.time() + 17, dict.fromkeys(hosts, 0), {}, ""
        while time.time() < end:
            for h in hosts:
                top[h] = max(top[h], w := n.width(h))
                if w > 3.5 and h not in first:
                    first[h] = time.time(), asked(h)
                if w >= 5 and not seen:
                    t, (a, b) = first[h]
                    c, d = asked(h)
                    seen = (
                        f"; in its last {time.time() - t:.1f} s below 5 ms, one sent"
                        f" {c - a:.0f} requests and got {d - b:.0f} replies"
                    )
            sleep(0.1)
        ratio = sent(senders) * 17 / (replies() - before)
        over = sum(w >= 5 for w in top.values())
        if over:
            break
    if senders and not over and ratio < 8:
        print("could not set the scene: the storm was too weak")
        sys.exit(2)
    verdict(
        False,
        (
            f"storm {attempt}, of {ratio:.1f} times the capacity of {capacity:.0f} a second:"
            f" {over} of 400 hosts passed 5 ms, the widest {max(top.values())} ms{seen}"
        ),
        late=over,
    )
