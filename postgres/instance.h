#pragma once

/* The row of spanclock.instance, which a database has from version 4 on, and no dump carries. */

#include <postgres.h>

/* Whether the database was last used in other files: it was copied from a template, or its server's
 * folder was. The original may have gone on since. A copy of the whole disk doesn't show. */
bool is_copy(void);
void adopt_files(void);

/* The gaps go with the extension, so this leaves an empty schema behind. Unlike a setting, that is
 * part of a plain dump, and the database's owner can restore it. */
void note_dropped_extension(void);
bool was_extension_dropped(void);

/* Whether read_at may ever have returned here. */
bool may_have_given_snapshots(void);
void note_snapshot(void);
