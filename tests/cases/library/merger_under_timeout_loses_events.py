"""Right: on SIGTERM the merger prints all that it has accepted, so every acknowledged event is in
the stream (W12, W13).
Trigger: the merger runs under coreutils' `timeout`, which gets one SIGTERM once both writers have
ended. It signals both its child and its group. In the control it has `--foreground`, and so signals
only the child."""

import os
import sys

from local import cluster, verdict
from stopped_merger import stream_and_stop

TRIES = 40
FLAGS = ["--foreground"] * ("control" in sys.argv)
with cluster() as (folder, nodes):
    os.environ["SPANCLOCK_PAGE"] = nodes["hosts"][0]["page"]
    wrapper = ["timeout", "--preserve-status", *FLAGS, "20"]
    lost, codes = map(list, zip(*(stream_and_stop(folder, wrapper) for _ in range(TRIES))))
verdict(any(lost), f"of 2000 acknowledged events each time, the stream lacks {lost}; exits {codes}")
