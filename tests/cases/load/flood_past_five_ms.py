"""Right: a storm of requests does not take healthy hosts past 5 ms, nor cause a takeover (B6, C18;
tests/sim/faults/load/flood-of-ten-times-capacity.toml).
Trigger: three servers share one core with three busy neighbours, and get several times the valid
requests that they can answer, for 30 s. Needs 6 cores. `control` leaves the flood out."""
import os
import re
import socket
import subprocess as sp
import time
from pathlib import Path
from time import sleep

from net import B, Net, sys, verdict

cores = sorted(os.sched_getaffinity(0))
SECONDS = 30
if len(cores) < 6:
    print("could not set the scene: needs 6 cores")
    sys.exit(2)
os.sched_setaffinity(0, cores[1:2])
with Net([3], hosts=20, burst=1, remote=False, direct=True, seed=os.getpid()) as w:
    sp.run(["cc", "-O2", Path(__file__).with_suffix(".c"), "-o", w.D / "flood"], check=True)
    for n in w.core:
        w.argv[n] = ["taskset", "-c", str(cores[0]), *w.argv[n]]
    # a real request, from an agent that asks this socket
    w.up()
    ear = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    ear.bind(("127.0.0.1", 7340))
    ear.settimeout(5)
    p = w.D / "c/hosts/a/ear.toml"
    p.write_text(
        re.sub(
            r"seeds = \[[^]]*\]",
            'seeds = ["127.0.0.1:7340"]',
            (w.D / "c/hosts/a/agent.toml").read_text(),
        )
    )
    agent = sp.Popen(
        [B + "spanclock-agent", "--config", p, "--page", w.M / "ear.page"], stderr=sp.DEVNULL
    )
    try:
        (w.D / "request").write_bytes(ear.recv(1500))
    finally:
        agent.kill()
        agent.wait()

    def udp():
        return dict(
            zip(*[line.split() for line in open("/proc/net/snmp") if line.startswith("Udp:")])
        )

    before = udp()
    elections = len(w.events("elected"))
    floods = [
        sp.Popen(
            [
                "taskset",
                "-c",
                str(c),
                w.D / "flood",
                w.D / "request",
                str(SECONDS),
                *[f"10.1.0.{w.num[n]}" for n in w.core],
            ],
            stdout=sp.PIPE,
        )
        for c in cores[2:6]
        if "control" not in sys.argv
    ]
    busy = [
        sp.Popen(
            [
                "taskset",
                "-c",
                str(cores[0]),
                "timeout",
                str(SECONDS),
                "sh",
                "-c",
                "while :; do :; done",
            ]
        )
        for _ in range(3)
    ]
    top, over, end = 0, set(), time.monotonic() + SECONDS
    while time.monotonic() < end:
        ws = {h: w.width(h) for h in w.hosts}
        top = max(top, *ws.values())
        over |= {h for h in ws if ws[h] >= 5}
        sleep(0.1)
    sent = sum(int(f.communicate()[0]) for f in floods)
    taken = int(udp()["InDatagrams"]) - int(before["InDatagrams"])
    [b.wait() for b in busy]
    sleep(3)
    r = w.finish()
    takeovers = len(w.events("elected")) - elections
    verdict(
        takeovers or r["order"],
        (
            f"{sent // SECONDS} requests a second, {sent / taken:.1f} times what was answered:"
            f" widest half-width {top} ms, {len(over)} of 20 hosts past 5 ms,"
            f" {takeovers} takeovers, {r['order']} reads out of order; {w.widths()['a']} ms 3 s"
            " after"
        ),
        late=over,
    )
