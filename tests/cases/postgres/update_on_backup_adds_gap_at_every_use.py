"""Right: on a server that began as a base backup and has been in use, the update adds one gap,
reopen_old_past removes it, and snapshots go on (docs/postgres.md, "Update"; P5).
Trigger: the application's session has committed under version 3, and stays connected through the
update. In the control it reconnects after the update."""

import sys

from pg import REFUSAL, answer, databases, one, present
from world import verdict

with databases() as (world, server):
    original = server("a")
    original.ledger(version=3).execute("INSERT INTO entries VALUES (0)")
    moved = server("b", copy_of=original)
    moved.crash(), original.crash()
    (moved.data / "standby.signal").unlink()
    moved.start()
    app, admin = moved.connect(), moved.connect()
    app.execute("INSERT INTO entries VALUES (1)")
    gaps = one(admin, "SELECT count(*) FROM spanclock.gaps")
    admin.execute("ALTER EXTENSION spanclock UPDATE")
    if sys.argv[1:] == ["control"]:
        app = moved.connect()
    times, first = [], []
    for amount in range(2, 12):
        app.execute(f"INSERT INTO entries VALUES ({amount})")
        times.append(present(app))
        first.append(answer(app, times[-1]))
    admin.execute("CALL spanclock.reopen_old_past()")
    left = one(admin, "SELECT count(*) FROM spanclock.gaps") - gaps
    again = [answer(admin, at) for at in times]
verdict(
    REFUSAL in first + again or left > 0,
    f"{first.count(REFUSAL)} of 10 snapshots of the present were refused. After the reopening "
    f"{again.count(REFUSAL)} still are, and {left} new gaps are left",
)
