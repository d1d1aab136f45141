/* How far a dump's snapshots are the original's. pg_dump adds the gap that follows from this to its
 * copy of spanclock.gaps, and the restored database ends that gap when it first uses the clock. */

#include <postgres.h>

#include <access/table.h>
#include <access/tableam.h>
#include <access/xlog.h>
#include <fmgr.h>
#include <miscadmin.h>
#include <utils/snapmgr.h>

#include "marks.h"
#include "proposals.h"
#include "tables.h"

/* Of the commits that have ended by now, but that the dump's transaction doesn't see. */
static int64 lowest_unseen_stamp(void) {
  Relation commits = table_open(lock_table(kCommits, AccessShareLock), NoLock);
  TupleTableSlot* row = table_slot_create(commits, NULL);
  TableScanDesc scan = table_beginscan(commits, SnapshotSelf, 0, NULL);
  int64 lowest_ns = PG_INT64_MAX;
  while (table_scan_getnextslot(scan, ForwardScanDirection, row)) {
    CHECK_FOR_INTERRUPTS();
    if (table_tuple_satisfies_snapshot(commits, row, GetActiveSnapshot())) continue;
    bool is_null = false;
    const int64 stamp_ns = DatumGetInt64(slot_getattr(row, 2, &is_null));
    lowest_ns = Min(lowest_ns, stamp_ns);
  }
  ExecDropSingleTupleTableSlot(row);
  table_endscan(scan);
  table_close(commits, NoLock);
  return lowest_ns;
}

/* Null if it lacks no commit that has begun. Those that are under way are looked for first, so that
 * one which ends meanwhile is found in spanclock.commits. A standby doesn't know them, and a server
 * that was just promoted has yet to write its gap: for both, only the closed time is sure. */
PG_FUNCTION_INFO_V1(sql_dump_is_whole_to);
Datum sql_dump_is_whole_to(PG_FUNCTION_ARGS) {
  const int64 under_way_ns = RecoveryInProgress() || is_on_new_timeline()
                                 ? peek_marks().closed_ns + 1
                                 : await_floors(PG_INT64_MIN);
  const int64 unseen_ns = lowest_unseen_stamp();
  const int64 lacking_ns = Min(under_way_ns, unseen_ns);
  if (lacking_ns == PG_INT64_MAX) PG_RETURN_NULL();
  PG_RETURN_INT64(lacking_ns - 1);
}
