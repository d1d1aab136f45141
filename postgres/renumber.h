#pragma once

#include <postgres.h>

/* Gives the number `txn` to each version of the table's rows that has one, the dead ones too, since
 * older transactions still see those. It rewrites the table, so a rollback undoes it. As after
 * VACUUM FULL, every transaction goes on seeing the rows that it did. */
void renumber_versions(Oid id, int64 txn);
