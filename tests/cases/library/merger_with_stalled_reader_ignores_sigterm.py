"""Right: SIGTERM and Ctrl-C end the example's merger (docs/streams.md), as in 0.5.0.
Trigger: whoever reads its output has stalled. It gets each signal twice. In the control its output
is read."""
import os
import signal
import subprocess as sp
import sys
import time
from pathlib import Path

from local import cluster, verdict

BUILD = Path("build")
MERGER, WRITER = (next(BUILD.glob(f"examples/**/stream_{x}")) for x in ("merger", "writer"))
with cluster() as (folder, nodes):
    env = {**os.environ, "SPANCLOCK_PAGE": nodes["hosts"][0]["page"]}
    out = sp.DEVNULL if "control" in sys.argv else sp.PIPE
    merger = sp.Popen([MERGER, "127.0.0.1", "0"], env=env, stdout=out, stderr=sp.PIPE, text=True)
    try:
        port = merger.stderr.readline().split()[-1]
        sp.run([WRITER, "127.0.0.1", port], env=env, input=b"1\n" * 5000, stdout=sp.DEVNULL)
        for number in 2 * [signal.SIGTERM, signal.SIGINT]:
            time.sleep(0.5)
            merger.send_signal(number)
        time.sleep(3)
        code = merger.poll()
    finally:
        merger.kill()
verdict(code is None, f"the merger's exit code is {code}")
