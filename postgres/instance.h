#pragma once

/* The row of spanclock.instance, which a database has from version 4 on, and no dump carries. */

#include <postgres.h>

/* Whether the database was last used in other files: it was copied from a template, or its server's
 * folder was. The original may have gone on since. A copy of the whole disk doesn't show. */
bool is_copy(void);
void adopt_files(void);

void define_instance_setting(void);

/* The gaps go with the extension, so this leaves a setting on the database. If the extension is
 * created again, that makes it refuse the past. */
void note_dropped_extension(void);

/* Whether read_at may ever have returned here. */
bool may_have_given_snapshots(void);
void note_snapshot(void);
