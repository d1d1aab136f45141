#pragma once

/* Which rows a ledger may have: those that their own transaction stamped, and those of a restore.
 * They are read as they are now, whatever a snapshot or row security would show. */

#include <postgres.h>

#include <utils/snapshot.h>

/* Whether the table itself has any. It stays locked. */
bool has_rows(Oid id);

/* Whether it has some, and the snapshot shows none of them. */
bool hides_all_rows(Oid id, Snapshot snapshot);

/* Whether the active snapshot sees a row, but not its stamp, as after COPY FREEZE. */
bool shows_later_rows(Oid id);

/* Like has_rows, but without those that this transaction has added. */
bool has_committed_rows(Oid id);

/* Fails with this SQLSTATE unless each row of each ledger has its stamp. It reads them all. */
void require_stamps(int code);

/* For a transaction that has deleted stamps. Fails if a ledger needs any of them. */
void keep_used_stamps(void);

/* For a table that has just become a ledger, or a partition of one. Fails if its rows would show in
 * a past snapshot. */
void admit_rows(Oid table);

/* It reads all of spanclock.commits, and gives 0 if that is empty. */
int64 highest_stamp(void);
