#pragma once

/* Rows that are overwritten in place. Unlike an UPDATE, that shows at once, outlasts a rollback,
 * and can be done in a read-only transaction. */

#include <postgres.h>

#include <access/generic_xlog.h>
#include <access/htup_details.h>

#include "tables.h"

typedef struct {
  Buffer buffer;
  GenericXLogState* record;
  Page draft;
  HeapTupleHeader row;
} Overwrite;

HeapTupleHeader row_on(const char* page, OffsetNumber place);

Overwrite begin_overwrite(Relation table, BlockNumber block, OffsetNumber place);
void end_overwrite(Overwrite overwrite);

/* From now on, this process's overwrites leave an idle server idle: they cause no checkpoint, and
 * archive_timeout ends no segment of the WAL for them. */
void make_overwrites_unimportant(void);

/* For a table of one row of bigints. These do nothing if the database's version lacks the table. */
void read_fields(Table which, void* row, size_t size);
void set_field(Table which, size_t offset, int64 value);
void raise_field(Table which, size_t offset, int64 value);
