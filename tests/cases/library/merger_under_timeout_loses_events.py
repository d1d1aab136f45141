"""Right: on SIGTERM the merger prints all that it has accepted, so every acknowledged event is in
the stream (W12, W13).
Trigger: the merger runs under coreutils' `timeout`, which gets one SIGTERM once both writers have
ended. It signals both its child and its group. In the control it has `--foreground`, and so signals
only the child."""

import os
import subprocess
import sys

from local import cluster, verdict

TRIES = 40
FLAGS = ["--foreground"] * ("control" in sys.argv)
with cluster() as (folder, nodes):
    os.environ["SPANCLOCK_PAGE"] = nodes["hosts"][0]["page"]
    lost, codes = [], []
    for _ in range(TRIES):
        with open(folder / "stream.csv", "w") as out:
            merger = subprocess.Popen(
                ["timeout", "--preserve-status", *FLAGS, "20"]
                + ["build/examples/stream_merger", "127.0.0.1", "0"],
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
        finally:
            merger.terminate()
            codes.append(merger.wait())
        acked = {number for path in folder.glob("acked-*") for number in path.read_text().split()}
        if len(acked) != 2000:
            sys.exit(2)
        lines = (folder / "stream.csv").read_text().split()
        lost.append(len(acked - {line.split(",")[-1] for line in lines}))
verdict(any(lost), f"of 2000 acknowledged events each time, the stream lacks {lost}; exits {codes}")
