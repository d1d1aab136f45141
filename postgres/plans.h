#pragma once

/* ATTACH PARTITION waits for no reader, so a session's cached plans may lack the new partition's
 * rows. A transaction that already holds its locks doesn't look for changes in the catalogs. And
 * PostgreSQL keeps a plan, or a list of partitions, that it was making when the news came. */

#include <postgres.h>

/* Call it for each table that this session hears has changed, or with 0 if any may have. */
void note_changed_table(Oid table);

/* If a partitioned table has changed, this session drops its caches, and the others take in the
 * change before their clients' next statements. It waits for none of them. */
void refresh_plans(void);
