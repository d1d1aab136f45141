#pragma once

/* Which rows a ledger may have: those that their own transaction stamped, and those of a restore.
 */

#include <postgres.h>

/* For a transaction that has deleted stamps. Fails if a ledger needs any of them. */
void keep_used_stamps(void);

/* For a table that has just become a ledger, or a partition of one. Fails if its rows would show in
 * a past snapshot. */
void admit_rows(Oid table);
