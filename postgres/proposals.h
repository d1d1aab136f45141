#pragma once

/* How a snapshot finds the commits that could still land below it.
 *
 * Before a transaction reads the clock for its stamp, it takes a lock whose name holds a floor: a
 * time that its stamp will not be below. It keeps the lock until it has ended. Suppose that T is
 * past, and we then list the locks. A transaction that has none has ended, or has yet to read the
 * clock, and so will be stamped above T. That leaves those whose floor is at most T.
 *
 * They are PostgreSQL's own locks. So it hands them to a prepared transaction, gives them back
 * after a crash, and applies lock_timeout, cancels and deadlock detection to a wait for one. */

#include <postgres.h>

/* For the whole transaction, whatever becomes of its savepoints. It keeps the scope too. */
void announce_floor(int64 floor_ns);

/* A floor below all stamps, for a subscriber's worker. It doesn't keep the scope: use_scope would
 * wait for a prepared transaction, and the worker, which must end that, for use_scope. */
void announce_published_stamps(void);

/* Waits for the transactions whose floor is at most `at_ns`. Returns the lowest floor of the
 * others, or PG_INT64_MAX. */
int64 await_floors(int64 at_ns);

/* Whether a snapshot could show this table's rows. */
bool could_be_shown(Oid table);

/* Whether this transaction has locked such a table for writing, and has the right to write to it.
 */
bool has_written_tables(void);
