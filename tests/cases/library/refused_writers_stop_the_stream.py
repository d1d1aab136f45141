"""Right: "a writer whose watermark stands still for 100 ms is fenced, and the stream goes on
without it", and every acknowledged event is in the stream (W11, W12).
Trigger: 64 hosts each run an idle stream_writer. Their agents are stopped one after another, over a
second, so their clocks come to refuse (`refuse_ms` is 6, to spare 12 minutes). The merger and one
more writer are on a healthy host. That writer's events are still acknowledged, but none comes out
of the merger for as long as the others' clocks refuse. `control`: the 64 writers are stopped with
their agents."""

import ctypes
import os
import signal
import subprocess
import sys
import threading
import time

from verdicts import watch_for_crash
from world import LIB, World, until, verdict

HOSTS = [f"h{n}" for n in range(64)]
WATCH_S = 10


def half_width(w, name):
    span = (ctypes.c_int64 * 2)()
    return (span[1] - span[0]) / 2 if LIB.spanclock_now(w.handles[name], span) == 0 else None


def example(w, name, host, *words, **pipes):
    w.procs[f"{name}-{host}"] = subprocess.Popen(
        [f"build/examples/{name}", *words],
        env={**os.environ, "SPANCLOCK_PAGE": str(w.shm / f"{host}.page")},
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        **pipes,
    )
    return w.procs[f"{name}-{host}"]


def follow(process):
    """When each number came out."""
    seen = {}

    def work():
        for line in process.stdout:
            seen[int(line.split(",")[-1])] = time.monotonic()

    threading.Thread(target=work, daemon=True).start()
    return seen


with World() as w:
    w.init({"s1": "east"}, "--refuse-ms", 6)
    w.start("s1")
    for host in ("good", *HOSTS):
        w.host(host, "east")
    until(lambda: all(half_width(w, host) for host in ("good", *HOSTS)), 30, "no span")
    merger = example(w, "stream_merger", "good", "127.0.0.1", "0", stderr=subprocess.PIPE)
    watch_for_crash(merger)
    port = merger.stderr.readline().split()[-1]
    writer = example(w, "stream_writer", "good", "127.0.0.1", port)
    for host in HOSTS:
        example(w, "stream_writer", host, "127.0.0.1", port)
    streamed, acked = follow(merger), follow(writer)
    time.sleep(3)

    for host in HOSTS:
        w.kill(host)
        if "control" in sys.argv:
            w.signal(signal.SIGSTOP, f"stream_writer-{host}")
        time.sleep(1 / len(HOSTS))
    until(lambda: not any(half_width(w, host) for host in HOSTS), 40, "the clocks don't refuse")
    time.sleep(2)

    start = time.monotonic()
    for number in range(WATCH_S * 100):
        print(number, file=writer.stdin, flush=True)
        time.sleep(0.01)
    time.sleep(1)
    end = time.monotonic()
    if not half_width(w, "good") or len(acked) < WATCH_S * 100:
        print("could not set the scene: the healthy writer had only", len(acked), "acknowledged")
        sys.exit(2)
    longest = max(streamed.get(number, end) - at for number, at in acked.items())
    out = set(streamed)
    lost = set(range(max(out, default=0))) - out  # a later event came out, so these never will
verdict(
    lost,
    (
        f"of {len(acked)} acknowledged events of the healthy writer, {len(streamed)} came out in"
        f" {end - start:.1f} s; the longest was held {longest:.3f} s after its acknowledgement,"
        f" and {len(lost)} were lost"
    ),
    late=longest > 3,
)
