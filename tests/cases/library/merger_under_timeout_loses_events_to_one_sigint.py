"""Right: on SIGINT the merger prints all that it has accepted, unless its reader has stalled (W12,
W13).
Trigger: the merger runs under coreutils' `timeout`, which gets one SIGINT once the writer has
ended, and signals both its child and its group. The stream's reader is behind, but takes 400 kB a
second throughout. In the control `timeout` has `--foreground`, and so signals only the child."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from local import cluster, verdict

TRIES = 20
FLAGS = ["--foreground"] * ("control" in sys.argv)


def read_steadily(fd: int) -> bytes:
    stream = b""
    while more := os.read(fd, 4096):
        stream += more
        time.sleep(0.01)
    return stream


with cluster() as (folder, nodes), ThreadPoolExecutor() as pool:
    os.environ["SPANCLOCK_PAGE"] = nodes["hosts"][0]["page"]
    lost = []
    for _ in range(TRIES):
        merger = subprocess.Popen(
            ["timeout", *FLAGS, "20", "build/examples/stream_merger", "127.0.0.1", "0"],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        try:
            port = merger.stderr.readline().split()[-1].decode()
            stream = pool.submit(read_steadily, merger.stdout.fileno())
            writer = f"seq 1 4000 | timeout 20 build/examples/stream_writer 127.0.0.1 {port}"
            acked = set(subprocess.run(writer, shell=True, capture_output=True).stdout.split())
        finally:
            merger.send_signal(signal.SIGINT)
            merger.wait()
        if len(acked) != 4000:
            sys.exit(2)
        lost.append(len(acked - {line.split(b",")[-1] for line in stream.result().split()}))
verdict(any(lost), f"of 4000 acknowledged events each time, the stream lacks {lost}")
