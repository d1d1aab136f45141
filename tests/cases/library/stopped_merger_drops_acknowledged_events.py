"""Right: every acknowledged event is in the stream once, and the merger prints the stream until you
stop it (W12, W13). The manual excuses only the merger's crash.
Trigger: the three commands of examples/README.md, in a script that waits for both writers and then
stops the merger with SIGTERM. A writer that has ended holds the frontier for 100 ms more, and the
merger exits without printing what it holds. The second writer starts 30 ms after the first.
`control`: the merger is stopped a second later."""

import os
import sys

from local import cluster, verdict
from stopped_merger import stream_and_stop

TRIES = 10
with cluster() as (folder, nodes):
    os.environ["SPANCLOCK_PAGE"] = nodes["hosts"][0]["page"]
    lost = [stream_and_stop(folder, [], linger_s="control" in sys.argv)[0] for _ in range(TRIES)]
verdict(any(lost), f"of 2000 acknowledged events in each of {TRIES} tries, stream.csv lacks {lost}")
