#pragma once

/* What a dump's copy of a ledger's values rests on, besides the ledger. */

#include <postgres.h>

#include <nodes/pg_list.h>

/* Whether the running command has changed what an existing function computes. */
bool has_new_body(Oid function);

/* The ObjectAddress of each generated column that PostgreSQL knows to call the function, however
 * indirectly. */
List* columns_generated_by(Oid function);

/* The ids in pg_class of the row types that the table's columns hold, however deeply. */
List* row_types_in(Oid table);
