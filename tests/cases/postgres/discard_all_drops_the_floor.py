"""Right: from `propose` until its transaction ends, read_at waits for it (P8), and a snapshot that
was given is final (P5).
Trigger: a plain writer inserts and proposes while a statement is being bound, and then runs DISCARD
ALL before the Sync. PostgreSQL allows that there, and it gives up all advisory locks. In the
control the statement is DISCARD PLANS."""

import socket
import struct
import sys
import threading

from pg import SNAPSHOT, databases, present, snapshot
from world import verdict

LAST = "DISCARD PLANS" if sys.argv[1:] == ["control"] else "DISCARD ALL"


def message(kind, body=b""):
    return kind + struct.pack(">I", len(body) + 4) + body


def bind(sql):
    return message(b"P", b"\0" + sql.encode() + bytes(3)) + message(b"B", bytes(8))


def await_reply(wanted):
    while True:
        kind, size = struct.unpack(">cI", replies.read(5))
        replies.read(size - 4)
        if kind in wanted:
            return


with databases() as (world, server):
    pg, changed = server("a"), 0
    db = pg.ledger()
    db.execute(
        """CREATE USER clerk; GRANT INSERT ON entries TO clerk; CREATE SCHEMA AUTHORIZATION clerk;
           SET ROLE clerk;
           CREATE FUNCTION clerk.book() RETURNS int LANGUAGE plpgsql AS $$ DECLARE at bigint; BEGIN
             INSERT INTO entries VALUES (10); CALL spanclock.propose(at); RETURN 1; END $$;
           CREATE FUNCTION clerk.early() RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN clerk.book(); END';
           RESET ROLE"""
    )
    writer = socket.socket(socket.AF_UNIX)
    writer.connect(f"{pg.data}/.s.PGSQL.5432")
    replies = writer.makefile("rb")
    writer.sendall(message(b"", b"\0\3\0\0user\0clerk\0database\0postgres\0\0"))
    await_reply(b"Z")
    for _ in range(200):
        writer.sendall(bind("SELECT clerk.early()") + message(b"H"))
        await_reply(b"2E")
        at = present(db)
        rest = bind(LAST) + message(b"E", bytes(5)) + message(b"S")
        threading.Timer(0.05, writer.sendall, [rest]).start()
        answers = db.execute(f"CALL spanclock.read_at({at}); {SNAPSHOT % at}")
        answers.nextset()
        await_reply(b"Z")
        changed += len(answers.fetchall()) != len(snapshot(db, at))
    rows = len(snapshot(db, present(db)))
verdict(changed > 0, f"{changed} of 200 snapshots gained a row afterwards; {rows} rows committed")
