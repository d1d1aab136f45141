#pragma once

/* ATTACH PARTITION waits for no reader, and a transaction that already holds its locks doesn't look
 * for changes in the catalogs. So its cached plans would lack the new partition's rows. */

/* Has every session take in the changes that have been committed: this one at once, and the others
 * before their clients' next statements. It waits for none of them. */
void refresh_plans(void);
