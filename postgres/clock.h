#pragma once

/* This database's clock: the host's, in the scope that the table spanclock.timescale names.
 * Whatever can't be done raises an error, which aborts the transaction. */

#include <postgres.h>

#include <fmgr.h>
#include <spanclock/spanclock.h>
#include <storage/lockdefs.h>

void define_clock_settings(void);

/* Locks spanclock.timescale until the subtransaction ends, so that the scope can't change, and
 * makes the two calls below work in it. Returns the table's id. */
Oid lock_timescale(LOCKMODE mode);

spanclock_span read_clock(void);

/* Fails as soon as the clock refuses, or the query is cancelled. A sleep ends some tens of
 * microseconds late, so an `urgent` wait stays awake for its last part. */
void wait_past(int64 time_ns, bool urgent);

/* The id of one of the extension's tables or sequences, which it locks. */
Oid extension_relation(const char* name, LOCKMODE mode);

/* The result of a function or procedure whose output parameters are all bigint. */
Datum result_row(FunctionCallInfo fcinfo, Datum* values);
