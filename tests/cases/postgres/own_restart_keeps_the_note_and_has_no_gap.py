"""Right: PostgreSQL's own restart, after one of its processes has crashed, makes a gap like any
other, so a disk that went back meanwhile gives no other snapshot (docs/postgres.md).
Trigger: `remove_temp_files_after_crash = off`, which keeps the extension's note of this run. The
storage fails over to a replica that lacks the last commit, and the server's processes die of that,
but for the postmaster. Here an image is written back while the postmaster is stopped.
`control`: that setting has its default."""

import os
import signal
import sys
import time
from pathlib import Path

import psycopg
from pg import REFUSAL, answer, databases, present, snapshot
from world import until, verdict

keeps = "on" if sys.argv[1:] == ["control"] else "off"


def send(number, pids):
    for pid in pids:
        os.kill(pid, number)


with databases() as (world, start):
    server = start("a", f"remove_temp_files_after_crash = {keeps}")
    db, postmaster = server.ledger(), server.process.pid

    def stop_all():
        send(signal.SIGSTOP, [postmaster])
        time.sleep(0.1)
        children = Path(f"/proc/{postmaster}/task/{postmaster}/children").read_text().split()
        send(signal.SIGSTOP, pids := list(map(int, children)))
        time.sleep(0.1)
        return pids

    def connected():
        try:
            return server.connect()
        except psycopg.OperationalError:
            return None

    db.execute("INSERT INTO entries VALUES (1)")
    pids = stop_all()
    image = {path: path.read_bytes() for path in server.data.rglob("*") if path.is_file()}
    send(signal.SIGCONT, [*pids, postmaster])
    db.execute("INSERT INTO entries VALUES (2)")
    shown = snapshot(db, at := present(db))
    send(signal.SIGKILL, stop_all())
    for path, contents in image.items():
        if path.exists():
            path.write_bytes(contents)
    send(signal.SIGCONT, [postmaster])
    again = answer(until(connected, 30, "PostgreSQL doesn't restart"), at)
verdict(again not in (shown, REFUSAL), f"the server showed {shown}, and now gives {again}")
