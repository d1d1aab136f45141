#pragma once

#include <postgres.h>

#include <access/htup.h>
#include <storage/buf.h>

/* Whether this version of a row was rolled back, or deleted before `horizon`. */
bool is_dead(HeapTuple row, Buffer buffer, TransactionId horizon);

/* Gives the number `txn` to each version of the table's rows that has one, the dead ones too, since
 * older transactions still see those. It rewrites the table, so a rollback undoes it. As after
 * VACUUM FULL, every transaction goes on seeing the rows that it did. */
void renumber_versions(Oid id, int64 txn);
