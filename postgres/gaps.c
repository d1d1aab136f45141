#include "gaps.h"

#include <access/heapam.h>
#include <access/table.h>
#include <access/tableam.h>
#include <access/xact.h>
#include <access/xlog.h>
#include <storage/bufmgr.h>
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
  /* The first commit after a restart must not wait for a discard that is prepared. */
  const LOCKMODE mode = outlasts_rollback ? AccessShareLock : RowExclusiveLock;
  Relation gaps = table_open(lock_table(kGaps, mode), NoLock);
  Datum values[] = {Int64GetDatum(after_ns), Int64GetDatum(before_ns), CStringGetTextDatum(cause)};
  HeapTuple gap = heap_form_tuple(RelationGetDescr(gaps), values, (bool[lengthof(values)]){0});
  simple_heap_insert(gaps, gap);
  if (outlasts_rollback) {
    const Overwrite overwrite = overwrite_at(gaps, gap->t_self);
    HeapTupleHeaderSetXminFrozen(overwrite.row);
    end_overwrite(overwrite);
  }
  table_close(gaps, outlasts_rollback ? mode : NoLock);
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

void add_discard_to_now(void) {
  add_gap(PG_INT64_MIN, await_end(PG_INT64_MIN), "discard_snapshots", true);
}

void add_open_discard(void) { add_gap(PG_INT64_MIN, PG_INT64_MAX, "discard_snapshots", true); }

typedef struct {
  int64 after_ns, before_ns;
  bool is_discard, is_own;
  TransactionId maker;
  ItemPointerData place;
} Gap;

/* The weakest lock on the table that conflicts with that of discard_snapshots. */
static const LOCKMODE kAgainstDiscards = RowShareLock;

static List* read_gaps_under(LOCKMODE mode) {
  Relation table = table_open(lock_table(kGaps, mode), NoLock);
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

/* The table stays locked, so that discard_snapshots waits for this transaction. */
static List* read_gaps(void) { return read_gaps_under(kAgainstDiscards); }

/* It neither waits for a discard, from version 4 on, nor holds one up. */
static List* peek_gaps(void) {
  List* gaps = read_gaps_under(AccessShareLock);
  UnlockRelationOid(lock_table(kGaps, NoLock), AccessShareLock);
  return gaps;
}

bool has_open_gap(bool counts_old_past) {
  const List* gaps = peek_gaps();
  for (int i = 0; i < list_length(gaps); ++i) {
    const Gap* gap = list_nth(gaps, i);
    if (gap->before_ns == PG_INT64_MAX && (counts_old_past || gap->after_ns != kOldPast))
      return true;
  }
  return false;
}

bool has_old_past_gap(void) {
  const List* gaps = peek_gaps();
  for (int i = 0; i < list_length(gaps); ++i)
    if (((Gap*)list_nth(gaps, i))->after_ns == kOldPast) return true;
  return false;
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
  if (!OidIsValid(id) || !ConditionalLockRelationOid(id, kAgainstDiscards)) return;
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
  UnlockRelationOid(id, kAgainstDiscards); /* read_gaps took it too */
  UnlockRelationOid(id, kAgainstDiscards);
}

/* Only a vacuum, which leaves a count, or a new file takes a table's pages away. */
static bool was_always_empty(Oid id) {
  Relation table = table_open(id, NoLock);
  const bool is_untouched = RelationGetNumberOfBlocks(table) == 0 && table->rd_rel->reltuples < 0 &&
                            table->rd_rel->relfilenode == id;
  table_close(table, NoLock);
  return is_untouched;
}

void refuse_time_in_gap(int64 at_ns) {
  const List* gaps = read_gaps();
  for (int i = 0; i < list_length(gaps); ++i) {
    const Gap* gap = list_nth(gaps, i);
    if (gap->is_discard && (at_ns < gap->before_ns || gap->is_own))
      ereport(ERROR, errcode(ERRCODE_SNAPSHOT_TOO_OLD),
              errmsg("the snapshots before " INT64_FORMAT " were discarded", gap->before_ns),
              gap->is_own ? errhint("Commit this transaction first.") : 0);
    if (at_ns <= gap->after_ns || at_ns >= gap->before_ns) continue;
    if (gap->after_ns == kOldPast)
      ereport(ERROR, errcode(ERRCODE_SNAPSHOT_TOO_OLD),
              errmsg("the times before " INT64_FORMAT " may come from versions 1 to 3 of the "
                     "extension, which could lose commits and gaps unnoticed",
                     gap->before_ns),
              errhint("If none is missing, a superuser may CALL spanclock.reopen_old_past()."));
    ereport(ERROR, errcode(ERRCODE_SNAPSHOT_TOO_OLD),
            errmsg("this database was restarted, promoted, copied, restored or a subscriber, and "
                   "may lack commits between " INT64_FORMAT " and " INT64_FORMAT,
                   gap->after_ns, gap->before_ns),
            errhint("Read at another time. If the server restarted on the disk that it had, a "
                    "superuser may CALL spanclock.reopen_last_restart(). If it was a synchronous "
                    "standby, or a subscriber that had all rows, stamps and gaps, a superuser may "
                    "CALL spanclock.reopen_last_promotion()."));
  }
  /* Before version 4, any role with the rights can delete a gap without loading this library. */
  if (!OidIsValid(find_table(kInstance, NoLock)) && !was_always_empty(lock_table(kGaps, NoLock)))
    ereport(ERROR, errcode(ERRCODE_SNAPSHOT_TOO_OLD),
            errmsg("this version of the extension doesn't guard spanclock.gaps, so this snapshot "
                   "might differ from an earlier one"),
            errhint("Run ALTER EXTENSION spanclock UPDATE."));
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

/* A subscription's worker asks. It has locked a ledger that a discard may go on to change, and it
 * may prepare its transaction. */
int64 discarded_before_ns(void) {
  const List* gaps = peek_gaps();
  int64 before_ns = 0;
  for (int i = 0; i < list_length(gaps); ++i) {
    const Gap* gap = list_nth(gaps, i);
    if (gap->is_discard) before_ns = Max(before_ns, gap->before_ns);
  }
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
