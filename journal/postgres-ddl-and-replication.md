# Keeping snapshots through DDL and replication

**Problem.** The first version guarded a ledger with three ordinary triggers, and its manual listed three more ways to change
a snapshot. Ordinary use found others: a logical subscriber (triggers don't fire there), `ATTACH PARTITION` (no trigger
exists for it), and a `COMMIT` that is cancelled while it waits for the synchronous standby (its rows show at once). So we
went through the ways in which rows can come, change or go, and asked for each: refuse the change, or refuse the snapshot?
Against the first version, 12 of the first 13 DDL tests and 5 of the 6 replication tests fail. The other two check what must stay allowed.

## DDL

Refusing the snapshot is not enough, because a reader calls `read_at` once and then queries for as long as it likes. So the
change is refused. Old partitions must go some day, and `discard_snapshots` is the one way: it ends the promise in the open.

| option | why not, or why |
| --- | --- |
| A list of forbidden commands | A partition also goes by `DROP SCHEMA CASCADE` and `DROP OWNED`, and a column by `DROP DOMAIN CASCADE`. A list is never whole. |
| A table of each ledger's parts, compared after each command | Oids mean nothing after a dump, and a publication of all tables would copy them to other servers. A dropped table can't be asked whether it was empty. |
| A hook on utility commands | It runs only once the library is loaded, and a new session's first command may be the `DROP`. |
| Event triggers that load the library, and the hook on dropped objects | Chosen. |

Every way of taking a partition from a ledger drops that partition's copy of the ledger's triggers, while its rows can still
be read. That is one place to watch. `DETACH CONCURRENTLY` commits halfway, so it is refused at its start.

Found on the way, or by trying 55 more uses afterwards:

- We first allowed dropping a whole ledger, reasoning that its queries would then fail and give no wrong answer. But `pg_restore --clean`
  drops it and puts an older one in its place. Refusing that too removed the list in which verdicts waited for the command's end.
- A parallel restore makes a partitioned table's triggers while its partitions still load, and they refused the rows. Five trials had passed by luck.
  A database that has never used the clock has given no snapshot, so until then it takes rows with any number.
- One ledger's dump, loaded into another database, joined that one's stamps by its own numbers. The triggers are refused there now.
- Values also change through their types: an enum's renamed value, or a composite's dropped attribute.
- The check of `txn` ran before the insert, so a user's trigger with a later name could still change the row. It runs after now.
- A rewrite that keeps every value is not safe either. A `REPEATABLE READ` transaction that began before it sees an empty table.
- A dump creates triggers one at a time, under the event triggers. The first now brings all the others, and the rest
  replace themselves. That also updates the dumps of version 1, which restore as version 2.

## Promotion

`read_at` has its own wait for the synchronous standbys, because PostgreSQL's turns a cancel into success. An asynchronous
standby can't be helped from the primary's side: it may be out of reach. The promoted server must know what it doesn't know.

| option | why not, or why |
| --- | --- |
| Refuse times above the highest stamp that arrived | Wrong. The WAL is not in the order of the stamps, so a lower one may be missing. |
| Refuse all snapshots until an operator speaks | An outage after each automatic failover. |
| Trust the standby if the primary had synchronous replication | Wrong when the one in the other region is promoted. |
| Write "all up to T has ended" to the WAL before giving a snapshot; on a new timeline, refuse from that mark to now | Chosen. |

The mark must outlast a rollback and be written by read-only transactions, so it is a row that is overwritten in place. A
sequence would do that too, but can't be raised atomically. It costs a new snapshot one flush. Commits raise the mark once a
second, or a database that is audited nightly would lose a day at each failover. The same mark closes an older hole: after a move to a
cluster whose time is behind, `use_scope` now waits past the last snapshot as well as the last stamp.

## Who a snapshot waits for

All writers shared one lock, so a reader could not tell an old prepared transaction from one below its T. Each now takes a
lock whose name holds a floor for its stamp, which PostgreSQL keeps through `PREPARE` and crashes. We first meant to add such a
lock after the shared one, as an exemption. That leaves a moment in which a reader sees one without the other, and then waits
for days. Reading the clock twice, once for the name and once after taking the lock, needs only the one lock.

A snapshot at or after a prepared transaction's proposal still waits, as it must. Anyone could call `propose` and fall asleep.
Revoking it would have broken tellers who have rights only on the ledger, so a proposal holds up snapshots only if its transaction has written to a table.

## Two-phase commit without an agreed stamp

Each server stamped its own part, and an audit between the two stamps lost money. We could allow that and refuse the
snapshots from the stamp to `COMMIT PREPARED`. But nothing of ours runs at that command, and one careless program would then
punch holes in everybody's history. `PREPARE TRANSACTION` is refused instead, which reaches the one who can mend it.

## The update

A session keeps the library that it first loaded, so old and new run side by side. Tried with the released library: before
the update, each one's `read_at` waits for the other's commits. After it, the functions have new C names, and an old session fails until it reconnects.
