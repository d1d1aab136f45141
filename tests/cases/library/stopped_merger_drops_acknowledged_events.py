"""Right: every acknowledged event is in the stream once, and the merger prints the stream until you
stop it (W12, W13). The manual excuses only the merger's crash.
Trigger: the three commands of examples/README.md, in a script that waits for both writers and then
stops the merger with SIGTERM. A writer that has ended holds the frontier for 100 ms more, and the
merger exits without printing what it holds. The second writer starts 30 ms after the first.
`control`: the merger is stopped a second later."""

import os
import subprocess
import sys
import time

from local import cluster, verdict

TRIES = 10
with cluster() as (folder, nodes):
    os.environ["SPANCLOCK_PAGE"] = nodes["hosts"][0]["page"]
    lost = []
    for _ in range(TRIES):
        with open(folder / "stream.csv", "w") as out:
            merger = subprocess.Popen(
                ["build/examples/stream_merger", "127.0.0.1", "0"],
                stdout=out,
                stderr=subprocess.PIPE,
                text=True,
            )
        try:
            port = merger.stderr.readline().split()[-1]
            writer = f"timeout 20 build/examples/stream_writer 127.0.0.1 {port}"
            subprocess.run(
                f"seq 1 1000 | {writer} > {folder}/acked-1 & sleep 0.03;"
                f" seq 1001 2000 | {writer} > {folder}/acked-2; wait",
                shell=True,
                stderr=subprocess.DEVNULL,
            )
            time.sleep("control" in sys.argv)
        finally:
            merger.terminate()
            merger.wait()
        acked = {number for path in folder.glob("acked-*") for number in path.read_text().split()}
        if len(acked) != 2000:
            sys.exit(2)
        lines = (folder / "stream.csv").read_text().split()
        lost.append(len(acked - {line.split(",")[-1] for line in lines}))
verdict(any(lost), f"of 2000 acknowledged events in each of {TRIES} tries, stream.csv lacks {lost}")
