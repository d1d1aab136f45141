#pragma once

/* The row of spanclock.instance, which a database has from version 4 on, and no dump carries. */

#include <postgres.h>

#include <access/xlogdefs.h>

/* Whether the database was last used in other files: it was copied from a template, or its server's
 * folder was. The original may have gone on since. A copy of the whole disk, or one from before
 * version 4, shows only as a restart (runs.h). */
bool is_copy(void);
/* Whether it was last used as another database. This shows even where all files are other ones, as
 * on a standby. */
bool is_copy_of_template(void);
void adopt_files(void);
/* Differs for each copy of a database, even one that takes the number of its dropped original. */
int64 database_folder(void);

/* A copy that has not used the clock leaves no trace in its own copies. So a standby knows that
 * its source was no such copy only if a use from after its own making has reached it. Call the
 * first under lock_timescale. The second is true if the backup's label can't be read. */
void note_use_of_files(void);
bool is_unused_since_base_backup(void);

static const int64 kNoNotes = -1;
/* The time of the last such note: 0 if there is none, and kNoNotes before version 4. */
int64 noted_use_ns(void);
void note_use_at(int64 time_ns);
/* This server's files are no younger, unless its wall clock has since been stepped forward. It is
 * all that tells when a stopped server was copied. Call it under lock_timescale. */
int64 files_made_by_ns(void);

/* The gaps go with the extension, so this leaves an empty schema behind. Unlike a setting, that is
 * part of a plain dump, and the database's owner can restore it. */
void note_dropped_extension(void);
bool was_extension_dropped(void);

/* read_at has returned for no later time here. */
int64 highest_snapshot_ns(void);
void note_snapshot(int64 at_ns);
/* Where in the WAL the last such note ends, or later. */
XLogRecPtr snapshots_noted_at(void);
