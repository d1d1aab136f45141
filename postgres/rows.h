#pragma once

/* Scans of the ledgers' rows and stamps. Unless one takes a snapshot, it reads them as they are
 * now, whatever row security would show. */

#include <postgres.h>

#include <storage/lockdefs.h>
#include <utils/snapshot.h>

/* Whether the table itself has a row whose number `counts`, or any row if that is NULL. Then no
 * value is read, so it also works while ALTER TABLE has changed the columns but not yet the rows.
 * With SnapshotAny, it reads each version that some snapshot could see. */
bool find_row(Oid id, LOCKMODE mode, Snapshot snapshot, bool (*counts)(int64));

/* Whether the number is not this transaction's. */
bool is_foreign(int64 txn);

/* Whether it is not, and has no stamp either. */
bool lacks_stamp(int64 txn);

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

/* It reads all of spanclock.commits, and gives 0 if that is empty. */
int64 highest_stamp(void);

/* The highest number in spanclock.commits, or 0. */
int64 highest_number(void);
