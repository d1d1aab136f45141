#pragma once

/* Where a database's stamps and scope have come from. No dump carries this. */

#include <postgres.h>

/* The row of spanclock.origin. */
typedef struct {
  int64 txn_base;
  int64 promoted_ns; /* the end of the last promotion's gap, unless it covers an earlier one too */
  int64 system;      /* PostgreSQL's id of the server whose timeline the marks hold */
  int64 subscribed;  /* 1 if it has subscribed to stamps, and has yet to write the gap for that */
  /* The transaction that last copied a publisher's timescale, and the one before, whose row comes
   * back if the last rolls back. */
  int64 scope_copier, earlier_scope_copier;
} Origin;

/* As promoted_ns: a restore has waived a gap, which is owed after all if it brings no stamps. */
static const int64 kWaived = -1;

/* Before version 3 there is no such row. Then this gives defaults, and the next does nothing. */
Origin read_origin(void);
void set_origin(size_t field, int64 value);

/* pg_upgrade begins the timelines again, and then nothing shows what promotions there were. */
bool is_upgraded(void);

/* A publisher may replace only a row of spanclock.timescale that came from it. Call the first as
 * such a row is added. The second says whether the row that `maker` added may be deleted. */
void note_copied_scope(void);
bool give_up_copied_scope(TransactionId maker);
