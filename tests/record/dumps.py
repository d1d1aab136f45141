"""Dumps of a primary and a standby, amid DDL. A restored one gives each snapshot, or refuses."""
import collections
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time

import psycopg
from pg import databases, one, present, where

B = where("bindir")
DUR = int(sys.argv[1])
early = "early" in sys.argv
Q = (
    "SELECT count(*), coalesce(sum(amount),0) FROM {}.book JOIN spanclock.commits USING (txn) WHERE"
    " stamp_ns <= %s"
)
stats = collections.Counter()
snaps = []


def schema(db):
    return one(db, "select relnamespace::regnamespace::text from pg_class where relname='book'")


def snap(db, t):
    db.execute("CALL spanclock.read_at(%s)", [t])
    return db.execute(Q.format(schema(db)), [t]).fetchone()


with databases() as (world, server):
    signal.alarm(DUR + 100)
    S = [
        "fsync=off",
        "log_min_messages=warning",
        "logging_collector=on",
        "max_standby_streaming_delay=1s",
        "deadlock_timeout=200ms",
    ] + (["shared_preload_libraries=spanclock", "spanclock.early_release=on"] if early else [])
    a, c = server("a", *S), server("c", *S)
    db = a.ledger()
    db.execute(
        "create schema s0; create table s0.book(amount int, day int, note text) partition by"
        " list(day); create table s0.p0 partition of s0.book for values in (0); call"
        " spanclock.make_ledger('s0.book'); create table aaa as select generate_series(1,100000)"
    )
    b = server("b", *S, copy_of=a)
    end = time.time() + DUR

    def loop(f, srv=a):
        def run():
            d = srv.connect()
            while time.time() < end:
                try:
                    f(d)
                except psycopg.Error as e:
                    stats[f.__name__, re.sub(r"\d+", "N", str(e).split("\n")[0])[:80]] += 1
                    if d.closed:
                        time.sleep(0.2)
                        d = srv.connect()
                    else:
                        d.execute("rollback")

        t = threading.Thread(target=run)
        t.start()
        return t

    def write(d):
        d.execute(
            f"insert into {schema(d)}.book(amount,day) values (%s,0)", [random.randrange(1000)]
        )
        stats["w"] += 1
        time.sleep(0.01)

    def two(d):
        d.execute("begin")
        d.execute(f"insert into {schema(d)}.book(amount,day) values (7,0)")
        d.execute("call spanclock.commit_at(%s)", [one(d, "call spanclock.propose()")])
        d.execute("prepare transaction 'x'")
        time.sleep(0.02)
        d.execute(random.choice(["commit", "rollback"]) + " prepared 'x'")
        time.sleep(0.05)

    def read(d):
        t = present(d)
        snaps.append((t, snap(d, t)))
        t, v = random.choice(snaps)
        if snap(d, t) != v:
            stats["WRONG", "changed"] += 1
        time.sleep(0.02)

    n = [0]

    def ddl(d):
        s = schema(d)
        n[0] += 1
        k = n[0]
        op = random.randrange(14)
        time.sleep(random.random() * 0.15)
        if op == 0:
            d.execute(f"alter schema {s} rename to s{k}")
        if op == 1:
            d.execute(f"vacuum full {s}.book")
        if op == 2:
            d.execute(
                "vacuum full spanclock." + random.choice(["marks", "origin", "gaps", "timescale"])
            )
        if op == 3:
            d.execute("vacuum (freeze)" if random.random() < 0.2 else "analyze")
        if op in (4, 5):
            if op == 5:
                d.execute(f"create table {s}.p{k} partition of {s}.book for values in ({k})")
                time.sleep(0.1)
            d.execute("begin")
            d.execute(
                f"truncate {s}.p{k}"
                if op == 5
                else f"create table {s}.p{k} partition of {s}.book for values in ({k})"
            )
            with d.cursor().copy(f"copy {s}.p{k}(amount,day) from stdin (freeze)") as rows:
                rows.write_row((5, k))
            time.sleep(0.1)
            d.execute("commit")
        if op in (6, 7):
            d.execute(
                f"create table {s}.p{k} (like {s}.book including all); insert into"
                f" {s}.p{k}(amount,day) values (3,{k})"
            )
            time.sleep(0.1)
            d.execute("begin")
            d.execute(
                f"update {s}.p{k} set txn=spanclock.txn(); alter table {s}.book attach partition"
                f" {s}.p{k} for values in ({k})"
            )
            time.sleep(0.05)
            d.execute("commit")
        if op == 8:
            d.execute(f"alter table {s}.book add column c{k} int default 3")
        if op == 9:
            d.execute(f"create index concurrently i{k} on {s}.p0(amount)")
            d.execute(f"cluster {s}.p0 using i{k}")
            d.execute(f"drop index {s}.i{k}")
        if op == 10:
            d.execute("reindex table concurrently spanclock.commits")
        if op == 11:
            d.execute("call spanclock.use_scope('cluster')")
        if op == 12:
            d.execute(f"create table {s}.p{k} partition of {s}.book for values in ({k})")
            time.sleep(0.1)
            d.execute(
                f"begin; drop table {s}.p{k}; create table {s}.p{k} partition of {s}.book for"
                f" values in ({k}); insert into {s}.book(amount,day) values (9,{k}); commit"
            )
        if op == 13:
            d.execute(f"create table {s}.p{k} partition of {s}.book for values in ({k})")
            time.sleep(0.1)
            d.execute(f"alter table {s}.book detach partition {s}.p{k}")
            d.execute(f"insert into {s}.p{k}(amount,day) values (11,{k})")
        stats["ddl"] += 1

    def dump(d):
        src = random.choice([a, b])
        opt = random.choice(
            [
                [],
                ["--inserts", "--rows-per-insert=5000"],
                ["--load-via-partition-root"],
                ["--quote-all-identifiers"],
                ["-j2"],
                ["--no-owner", "-x"],
            ]
        )
        name = f"r{random.getrandbits(30)}"
        dr = tempfile.mkdtemp()
        try:
            try:
                r = subprocess.run(
                    [B / "pg_dump", "-Fd", "-Z0", "--no-sync", "-f", dr, *opt, src.dsn],
                    capture_output=True,
                    text=True,
                    timeout=20,
                )
            except subprocess.TimeoutExpired:
                stats["HANG", src is b, str(opt)] += 1
                return
            if r.returncode:
                stats["dumpfail", src is b, re.sub(r"\d+", "N", r.stderr)[:130]] += 1
                return
            d.execute(f"create database {name} template template0")
            ro = random.choice([[], ["-j3"], ["-1"]])
            r = subprocess.run(
                [B / "pg_restore", *ro, "-d", c.dsn + f" dbname={name}", dr],
                capture_output=True,
                text=True,
            )
            if r.returncode:
                stats[
                    "RESTOREFAIL", src is b, str(opt + ro), re.sub(r"\d+", "N", r.stderr)[:230]
                ] += 1
                return
            with psycopg.connect(c.dsn, dbname=name, autocommit=True) as x:
                present(x)
                top = one(x, "select max(stamp_ns) from spanclock.commits") or 0
                g = one(x, "select coalesce(min(after_ns),0) from spanclock.gaps")
                L = [s for s in snaps if s[0] <= max(top, g)]
                for t, v in L[-12:] + random.sample(L, min(3, len(L))):
                    try:
                        w = snap(x, t)
                    except psycopg.errors.SnapshotTooOld:
                        stats["refused"] += 1
                        continue
                    stats["same" if w == v else ("WRONG", src is b, str(opt + ro))] += 1
            stats["restored", src is b] += 1
        finally:
            shutil.rmtree(dr, ignore_errors=True)
            d.execute(f"drop database if exists {name}")

    for t in [
        loop(write),
        loop(write),
        loop(two),
        loop(read),
        loop(ddl),
        loop(dump, c),
        loop(dump, c),
    ]:
        t.join()
    for k, v in sorted(stats.items(), key=str):
        print(v, k)
    failed = any(k[0] in ("WRONG", "HANG", "RESTOREFAIL") for k in stats)
    sys.exit(1 if failed else 0 if stats["same"] else 2)
