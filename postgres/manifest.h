#pragma once

/* What a dump says that it holds. A restored database answers for the past only if it has just
 * that.
 *
 * A dump carries the entries as rows of spanclock.gaps, so any dump that has the gaps has them too.
 * The restore moves them to spanclock.manifest. A marker among the stamps says that they are due.
 * Dumps of versions 1 to 3 have neither. */

#include <postgres.h>

#include <utils/snapshot.h>

/* The number of the marker among the stamps. */
static const int64 kDumpsMarker = PG_INT64_MIN;

void note_dumps_stamps(void);

/* Whether a row with this cause is an entry, and no gap. The extension's script lists the forms. */
bool is_manifest_entry(const char* cause);

/* Takes such a row. An entry is bound to its table and columns now, so that they may be renamed. */
void add_manifest_entry(int64 value, int64 checksum, const char* cause);

/* A parallel restore may make a parent's triggers before it has filled the partitions, and one of
 * the data alone finds all triggers there. A dump without a manifest has no checksum to show what
 * they did. Call the first as a trigger is made that can change new rows. The second warns if a
 * ledger's rows came after such a one, and holds only until the first use. */
void note_trigger_on_inserts(Oid table);
bool has_triggered_rows(void);

bool has_manifest(void);

/* Whether a restore has added stamps, with or without a manifest. Call the first as it does. */
void note_restore_of_stamps(void);
bool has_restored_stamps(void);

/* From version 5 on, a dump says that it has the gap over any past from versions 1 to 3. This is
 * whether no dump has said so, and that gap is not here either. */
bool lacks_word_on_old_past(void);

/* Deletes the gap for the commits that the dump lacked, once, if this transaction has subscribed to
 * the stamps of the dump's original. Call it only if a wider gap will take its place. */
void delete_dumps_gap(void);

static const int64 kPartlyRestored = -2;

/* The time up to which the dump had every commit, or kNeverUsed if none came. If the snapshot
 * differs from the dump, it warns of how, and gives kPartlyRestored. It reads every ledger, and
 * holds only until the first use. */
int64 restored_up_to(Snapshot snapshot);

/* Call it before a subscription or a discard lets the ledgers change. The verdict on those that
 * are there is final. */
void compare_ledgers_now(void);

/* Whether the table is part of a ledger that has passed that comparison, and the restore has yet to
 * end. It must then be loaded no further, because nothing would check the new rows. */
bool is_compared(Oid table);

/* pg_dump leaves the extension's tables out of publications. Call it when a publication has been
 * restored. */
void republish(void);
