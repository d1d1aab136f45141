#include "gaps.h"

#include <access/heapam.h>
#include <access/table.h>
#include <access/tableam.h>
#include <access/xact.h>
#include <access/xlog.h>
#include <storage/lmgr.h>
#include <utils/builtins.h>
#include <utils/rel.h>
#include <utils/snapmgr.h>

#include "clock.h"
#include "in_place.h"
#include "marks.h"
#include "tables.h"

static Overwrite overwrite_at(Relation table, ItemPointerData place) {
  return begin_overwrite(table, ItemPointerGetBlockNumber(&place),
                         ItemPointerGetOffsetNumber(&place));
}

static void add_gap(int64 after_ns, int64 before_ns, const char* cause, bool outlasts_rollback) {
  Relation gaps = table_open(lock_table(kGaps, RowExclusiveLock), NoLock);
  Datum values[] = {Int64GetDatum(after_ns), Int64GetDatum(before_ns), CStringGetTextDatum(cause)};
  HeapTuple gap = heap_form_tuple(RelationGetDescr(gaps), values, (bool[lengthof(values)]){0});
  simple_heap_insert(gaps, gap);
  if (outlasts_rollback) {
    const Overwrite overwrite = overwrite_at(gaps, gap->t_self);
    HeapTupleHeaderSetXminFrozen(overwrite.row);
    end_overwrite(overwrite);
  }
  table_close(gaps, outlasts_rollback ? RowExclusiveLock : NoLock);
}

/* A snapshot that was given while the clocks had jumped may still be ahead. Here that is the closed
 * time, which all later stamps are above. In a dump it is the gap's start, so that must pass. */
static int64 await_end(int64 after_ns) {
  const int64 latest_ns = read_clock().latest_ns;
  const int64 now_ns = Max(latest_ns, after_ns);
  wait_past(now_ns, false);
  const int64 closed_ns = peek_marks().closed_ns;
  return Max(now_ns, closed_ns + 1);
}

int64 add_gap_to_now(int64 after_ns) {
  const int64 end_ns = await_end(PG_INT64_MIN);
  add_gap(after_ns, end_ns, "promotion", true);
  return end_ns;
}

void add_open_gap(int64 after_ns, bool outlasts_rollback) {
  add_gap(after_ns, PG_INT64_MAX, "promotion", outlasts_rollback);
}

void add_open_discard(void) { add_gap(PG_INT64_MIN, PG_INT64_MAX, "discard_snapshots", true); }

typedef struct {
  int64 after_ns, before_ns;
  bool is_discard, is_own;
  TransactionId maker;
  ItemPointerData place;
} Gap;

/* The table stays locked, so that discard_snapshots waits for this transaction. */
static List* read_gaps(void) {
  Relation table = table_open(lock_table(kGaps, AccessShareLock), NoLock);
  TableScanDesc scan = table_beginscan(table, SnapshotSelf, 0, NULL);
  List* gaps = NIL;
  for (HeapTuple row = NULL; (row = heap_getnext(scan, ForwardScanDirection));) {
    Datum values[3];
    heap_deform_tuple(row, RelationGetDescr(table), values, (bool[lengthof(values)]){0});
    Gap* gap = palloc(sizeof(Gap));
    *gap = (Gap){DatumGetInt64(values[0]),
                 DatumGetInt64(values[1]),
                 strcmp(TextDatumGetCString(values[2]), "discard_snapshots") == 0,
                 TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetXmin(row->t_data)),
                 HeapTupleHeaderGetXmin(row->t_data),
                 row->t_self};
    gaps = lappend(gaps, gap);
  }
  table_endscan(scan);
  table_close(table, NoLock);
  return gaps;
}

void delete_first_gap_after(int64 after_ns) {
  Relation table = table_open(lock_table(kGaps, RowExclusiveLock), NoLock);
  const List* gaps = read_gaps();
  Gap* first = NULL;
  for (int i = 0; i < list_length(gaps); ++i) {
    Gap* gap = list_nth(gaps, i);
    if (!gap->is_discard && gap->after_ns == after_ns &&
        (!first || gap->before_ns < first->before_ns))
      first = gap;
  }
  if (first) simple_heap_delete(table, &first->place);
  table_close(table, NoLock);
}

/* It waits for no discard that is under way, so that it delays no commit. */
void end_open_gaps(void) {
  if (RecoveryInProgress() || is_timescale_tentative()) return;
  const Oid id = find_table(kGaps, NoLock);
  if (!OidIsValid(id) || !ConditionalLockRelationOid(id, AccessShareLock)) return;
  const List* gaps = read_gaps();
  for (int i = 0; i < list_length(gaps); ++i) {
    const Gap* gap = list_nth(gaps, i);
    if (gap->before_ns != PG_INT64_MAX || gap->is_own) continue;
    const int64 end_ns = await_end(gap->after_ns);
    Relation table = table_open(id, NoLock);
    const Overwrite overwrite = overwrite_at(table, gap->place);
    int64* before_ns = (int64*)((char*)overwrite.row + overwrite.row->t_hoff) + 1;
    *before_ns = Min(*before_ns, end_ns);
    end_overwrite(overwrite);
    table_close(table, NoLock);
  }
  UnlockRelationOid(id, AccessShareLock); /* read_gaps took it too */
  UnlockRelationOid(id, AccessShareLock);
}

void refuse_time_in_gap(int64 at_ns) {
  const List* gaps = read_gaps();
  for (int i = 0; i < list_length(gaps); ++i) {
    const Gap* gap = list_nth(gaps, i);
    if (gap->is_discard && (at_ns < gap->before_ns || gap->is_own))
      ereport(ERROR, errcode(ERRCODE_SNAPSHOT_TOO_OLD),
              errmsg("the snapshots before " INT64_FORMAT " were discarded", gap->before_ns),
              gap->is_own ? errhint("Commit this transaction first.") : 0);
    if (at_ns > gap->after_ns && at_ns < gap->before_ns)
      ereport(ERROR, errcode(ERRCODE_SNAPSHOT_TOO_OLD),
              errmsg("this database was promoted, copied, restored or a subscriber, and may lack "
                     "commits between " INT64_FORMAT " and " INT64_FORMAT,
                     gap->after_ns, gap->before_ns),
              errhint("Read at another time. If it was a synchronous standby, or a subscriber that "
                      "had all rows, stamps and gaps, a superuser may "
                      "CALL spanclock.reopen_last_promotion()."));
  }
}

bool has_discarded_snapshots(void) {
  if (!OidIsValid(find_table(kGaps, NoLock))) return false; /* the extension is being dropped */
  const List* gaps = read_gaps();
  for (int i = 0; i < list_length(gaps); ++i) {
    const Gap* gap = list_nth(gaps, i);
    if (gap->is_discard && gap->is_own) return true;
  }
  return false;
}

int64 discarded_before_ns(void) {
  const List* gaps = read_gaps();
  int64 before_ns = 0;
  for (int i = 0; i < list_length(gaps); ++i) {
    const Gap* gap = list_nth(gaps, i);
    if (gap->is_discard) before_ns = Max(before_ns, gap->before_ns);
  }
  /* A worker may prepare its transaction, and a discard that waited for that would stop it. */
  UnlockRelationOid(lock_table(kGaps, NoLock), AccessShareLock);
  return before_ns;
}

bool misses_a_discard(Snapshot snapshot) {
  const List* gaps = read_gaps();
  for (int i = 0; i < list_length(gaps); ++i) {
    const Gap* gap = list_nth(gaps, i);
    if (gap->is_discard && !gap->is_own && XidInMVCCSnapshot(gap->maker, snapshot)) return true;
  }
  return false;
}
