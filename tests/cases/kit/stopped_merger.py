"""The example stream: two writers end, and then the merger gets SIGTERM."""

import subprocess
import sys
import time
from pathlib import Path


def stream_and_stop(folder: Path, wrapper: list[str], linger_s: float = 0) -> tuple[int, int]:
    """Gives how many of 2000 acknowledged events the stream lacks, and the merger's exit code."""
    with open(folder / "stream.csv", "w") as out:
        merger = subprocess.Popen(
            [*wrapper, "build/examples/stream_merger", "127.0.0.1", "0"],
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
        time.sleep(linger_s)
    finally:
        merger.terminate()
        code = merger.wait()
    acked = {number for path in folder.glob("acked-*") for number in path.read_text().split()}
    if len(acked) != 2000:
        sys.exit(2)
    lines = (folder / "stream.csv").read_text().split()
    return len(acked - {line.split(",")[-1] for line in lines}), code
