#pragma once

/* The row of spanclock.instance, which a database has from version 4 on, and no dump carries. */

#include <postgres.h>

#include <access/xlogdefs.h>

/* Whether the database was last used in other files: it was copied from a template, or its server's
 * folder was. The original may have gone on since. A copy of the whole disk doesn't show.
 * Before version 4, only a base backup does. */
bool is_copy(void);
void adopt_files(void);

/* A copy that has not used the clock leaves no trace in its own copies. So a server that was made
 * by a base backup knows that its source was no such copy only if a later use has reached it. */
void note_use_of_files(void);
bool is_unused_since_base_backup(void);

/* The gaps go with the extension, so this leaves an empty schema behind. Unlike a setting, that is
 * part of a plain dump, and the database's owner can restore it. */
void note_dropped_extension(void);
bool was_extension_dropped(void);

/* read_at has returned for no later time here. */
int64 highest_snapshot_ns(void);
void note_snapshot(int64 at_ns);
/* Where in the WAL the last such note ends, or later. */
XLogRecPtr snapshots_noted_at(void);
