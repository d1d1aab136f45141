"""Right: a restart's gap begins about a second before the server went down (docs/postgres.md).
Trigger: the host's agent is stopped 15 s before the server. Reads go on, as they would for 12
minutes, and so do commits.
`control`: the agent keeps running."""

import sys
import time

from pg import REFUSAL, answer, databases, one
from world import until, verdict

with databases() as (world, start):
    server = start("a")
    db = server.ledger()
    if sys.argv[1:] != ["control"]:
        world.kill("h1")
    for amount in range(15):
        db.execute("INSERT INTO entries VALUES (%s)", [amount])
        time.sleep(1)
    stamps = [row[0] for row in db.execute("SELECT stamp_ns FROM spanclock.commits ORDER BY 1")]
    stopped = world.now("h1")[1]
    server.stop()
    if "h1" not in world.procs:
        world.start("h1")
    server.start()
    until(lambda: world.now("h1"), 10, "no span")
    db = server.connect()
    refused = sum(answer(db, at) == REFUSAL for at in stamps)
    early_s = (stopped - one(db, "SELECT max(after_ns) FROM spanclock.gaps")) / 1e9
    figure = f"the gap begins {early_s:.1f} s before the stop, and covers {refused} of 15 commits"
verdict(early_s > 8, figure)
