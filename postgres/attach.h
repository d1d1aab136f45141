#pragma once

/* ATTACH PARTITION waits for no reader, and a transaction that already holds its locks never hears
 * of the new partition, so its cached plans would lack those rows. A ledger therefore gains one
 * only under an exclusive lock. */

#include <postgres.h>

#include <nodes/primnodes.h>

/* Takes that lock. Call it last, so that the ledger works while new rows are checked and copied. */
void lock_out_readers(Oid parent);

/* Takes it at once if ATTACH will lock tables that the ledger's users need: a default partition,
 * or those of foreign keys. Whoever waited for those with the ledger in hand would deadlock. */
void before_attaching(const RangeVar* name);
