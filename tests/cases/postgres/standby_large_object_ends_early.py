"""Right: with early release, no transaction ends until all that it saw is past, on a standby too
(P17, P19).
Trigger: the standby's transaction reads a large object through the driver's large-object calls, and
runs no query. A standby learns of released stamps only as a query starts, so this one ends at once,
and a later commit gets a lower stamp."""
import ctypes
import sys
import threading

import pg
from pg import databases, one
from world import MS, World, until, verdict

control = sys.argv[1:] == ["control"]
pg.World = lambda: World(relayed=True)
PQ = ctypes.CDLL("libpq.so.5")
STAMP = "SELECT stamp_ns FROM entries JOIN spanclock.commits USING (txn)"


def far_host(world):
    world.delays[world.number("h1"), world.number("s1")] = 400


def read_document(db):
    db.execute("BEGIN")
    if control:
        text = one(db, "SELECT lo_get(7777)")
    else:
        connection, buffer = ctypes.c_void_p(db.pgconn.pgconn_ptr), ctypes.create_string_buffer(3)
        PQ.lo_read(connection, PQ.lo_open(connection, 7777, 0x40000), buffer, 3)
        text = buffer.raw
    db.execute("COMMIT")
    return text


with databases(hosts=("h1", "h2"), prepare=far_host) as (world, server):
    primary = server("primary", "shared_preload_libraries = spanclock")
    db = primary.ledger()
    db.execute(
        "SELECT lo_from_bytea(7777, 'old'); ALTER DATABASE postgres SET spanclock.early_release"
        " = on"
    )
    reader, other = (
        server("standby", host="h2", copy_of=primary).connect(),
        server("other", host="h2").ledger(),
    )
    until(lambda: read_document(reader) == b"old", 5, "no document")
    writer = threading.Thread(
        target=primary.connect().execute,
        args=["INSERT INTO entries VALUES (1); SELECT lo_put(7777, 0, 'new')"],
    )
    writer.start()
    until(lambda: read_document(reader) == b"new", 5, "no new document")
    other.execute("INSERT INTO entries VALUES (2)")
    writer.join()
    lead = (one(other, STAMP) - one(db, STAMP)) / MS
verdict(
    lead <= 0,
    (
        f"a commit that began after the reader had ended is stamped {lead:+.1f} ms from the commit"
        " that the reader saw"
    ),
)
