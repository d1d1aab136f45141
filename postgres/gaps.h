#pragma once

/* The times that read_at refuses, because it might not repeat an answer that was given for them. */

#include <postgres.h>

#include <utils/snapshot.h>

/* The start of the gap over a past that may come from versions 1 to 3. The scripts know that gap by
 * this number, which lies below all times and survives a dump. */
static const int64 kOldPast = -3;

/* Adds a gap that ends above the present and every snapshot, and returns that end. It stays even if
 * this transaction rolls back. Call it under lock_timescale. */
int64 add_gap_to_now(int64 after_ns);

/* Adds one without an end, which needs no clock. */
void add_open_gap(int64 after_ns, bool outlasts_rollback);

bool has_open_gap(bool counts_old_past);
bool has_old_past_gap(void);

/* The same two for the whole past, as discard_snapshots would. They outlast a rollback. */
void add_discard_to_now(void);
void add_open_discard(void);

/* Of the gaps that begin at this time and are no discard's, deletes the one that ends first. */
void delete_first_gap_after(int64 after_ns);

/* A gap that was made without a clock has no end. This gives it one. Call it under lock_timescale.
 */
void end_open_gaps(void);

void refuse_time_in_gap(int64 at_ns);

/* The snapshots of all earlier times were discarded. It is 0 if none were. */
int64 discarded_before_ns(void);

/* Whether this transaction has called spanclock.discard_snapshots. */
bool has_discarded_snapshots(void);

/* Whether another has, and has committed since the snapshot was taken. */
bool misses_a_discard(Snapshot snapshot);
