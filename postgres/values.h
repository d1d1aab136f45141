#pragma once

/* What a dump's copy of a ledger's values rests on, besides the ledger. */

#include <postgres.h>

#include <nodes/pg_list.h>
#include <utils/snapshot.h>

/* A dump leaves out generated columns, and the restore computes them anew. The checksum covers
 * those whose bytes are the same in every database. */
typedef struct {
  int64 rows;
  uint32 checksum;
} Tally;

/* Adds those of the table itself. It keeps no lock. */
void tally_rows(Oid id, Snapshot snapshot, Tally* tally);

/* Whether the running command has changed what an existing function computes. */
bool has_new_body(Oid function);

/* The ObjectAddress of each generated column that PostgreSQL knows to call the function, however
 * indirectly. */
List* columns_generated_by(Oid function);

/* The ids in pg_class of the row types that the table's columns hold, however deeply. */
List* row_types_in(Oid table);
