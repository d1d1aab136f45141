#pragma once

/* Sums up a ledger's rows, so that a restore can be compared with its dump. */

#include <postgres.h>

#include <nodes/pg_list.h>
#include <utils/snapshot.h>

/* The checksum adds up a hash of each row's text, so it is the same in every database, whatever its
 * ids, settings and encoding. It has 63 bits. */
typedef struct {
  int64 rows, checksum;
} Tally;

/* Adds the rows of the table itself. Only the named `columns` go into the checksum. It keeps no
 * lock. */
void tally_rows(Oid id, const List* columns, Snapshot snapshot, Tally* tally);

/* Splits a list of SQL's identifiers at its commas. */
List* split_names(const char* names);
