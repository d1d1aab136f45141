#include "rows.h"

#include <access/genam.h>
#include <access/heapam.h>
#include <miscadmin.h>
#include <utils/fmgroids.h>
#include <utils/lsyscache.h>
#include <utils/snapmgr.h>

#include "ledgers.h"
#include "numbers.h"
#include "renumber.h"
#include "tables.h"

/* A version that was rolled back may have other columns than the table has now, so its values must
 * not be read. */
static bool was_rolled_back(Relation table, TupleTableSlot* row) {
  return is_dead(ExecFetchSlotHeapTuple(row, false, NULL), ((BufferHeapTupleTableSlot*)row)->buffer,
                 table->rd_rel->relfrozenxid);
}

bool find_row(Oid id, LOCKMODE mode, Snapshot snapshot, bool (*counts)(int64)) {
  Relation table = get_rel_relkind(id) == RELKIND_RELATION ? try_table_open(id, mode) : NULL;
  if (!table) return false;
  const AttrNumber txn = counts ? get_attnum(id, "txn") : InvalidAttrNumber;
  TupleTableSlot* row = table_slot_create(table, NULL);
  TableScanDesc scan = table_beginscan(table, snapshot, 0, NULL);
  bool found = false;
  int64 harmless = PG_INT64_MIN; /* a transaction's rows tend to be neighbours */
  while (!found && table_scan_getnextslot(scan, ForwardScanDirection, row)) {
    CHECK_FOR_INTERRUPTS();
    if (snapshot == SnapshotAny && TTS_IS_BUFFERTUPLE(row) && was_rolled_back(table, row)) continue;
    bool is_null = false;
    const int64 number = txn > 0 ? DatumGetInt64(slot_getattr(row, txn, &is_null)) : 0;
    found = !counts || ((number != harmless || number == PG_INT64_MIN) && counts(number));
    harmless = number;
  }
  ExecDropSingleTupleTableSlot(row);
  table_endscan(scan);
  table_close(table, NoLock);
  return found;
}

bool has_rows(Oid id) { return find_row(id, AccessExclusiveLock, SnapshotSelf, NULL); }

bool hides_all_rows(Oid id, Snapshot snapshot) {
  return !find_row(id, AccessShareLock, snapshot, NULL) &&
         find_row(id, AccessShareLock, SnapshotSelf, NULL);
}

bool is_foreign(int64 txn) { return txn == 0 || txn != txn_number_if_any(); }

bool has_committed_rows(Oid id) {
  return find_row(id, AccessExclusiveLock, SnapshotSelf, is_foreign);
}

int64 highest_stamp(void) {
  Relation commits = table_open(lock_table(kCommits, AccessShareLock), NoLock);
  TableScanDesc scan = table_beginscan(commits, SnapshotSelf, 0, NULL);
  int64 highest_ns = 0;
  for (HeapTuple row = NULL; (row = heap_getnext(scan, ForwardScanDirection));)
    highest_ns = Max(highest_ns, ((int64*)GETSTRUCT(row))[1]);
  table_endscan(scan);
  table_close(commits, NoLock);
  return highest_ns;
}

static bool lacks_stamp_in(Snapshot snapshot, int64 txn) {
  Relation commits = table_open(lock_table(kCommits, AccessShareLock), NoLock);
  ScanKeyData key;
  ScanKeyInit(&key, 1, BTEqualStrategyNumber, F_INT8EQ, Int64GetDatum(txn));
  SysScanDesc scan =
      systable_beginscan(commits, RelationGetPrimaryKeyIndex(commits), true, snapshot, 1, &key);
  const bool lacking = !systable_getnext(scan);
  systable_endscan(scan);
  table_close(commits, NoLock);
  return lacking;
}

bool lacks_stamp(int64 txn) { return is_foreign(txn) && lacks_stamp_in(SnapshotSelf, txn); }

static bool lacks_visible_stamp(int64 txn) { return lacks_stamp_in(GetActiveSnapshot(), txn); }

bool shows_later_rows(Oid id) {
  return find_row(id, AccessShareLock, GetActiveSnapshot(), lacks_visible_stamp);
}

void require_stamps(int code) {
  const List* tables = ledger_tables();
  for (int i = 0; i < list_length(tables); ++i)
    if (find_row(list_nth_oid(tables, i), AccessShareLock, SnapshotSelf, lacks_stamp))
      ereport(
          ERROR, errcode(code),
          errmsg("rows of the ledger \"%s\" need stamps that spanclock.commits would lack",
                 get_rel_name(list_nth_oid(tables, i))),
          errhint(
              "If it was restored alone: in one transaction, CALL spanclock.discard_snapshots(), "
              "and drop its triggers and then its column txn. Then CALL spanclock.make_ledger."));
}

int64 highest_number(void) {
  Relation commits = table_open(lock_table(kCommits, AccessShareLock), NoLock);
  Relation index = index_open(RelationGetPrimaryKeyIndex(commits), AccessShareLock);
  SysScanDesc scan = systable_beginscan_ordered(commits, index, SnapshotSelf, 0, NULL);
  HeapTuple row = systable_getnext_ordered(scan, BackwardScanDirection);
  const int64 number = row ? Max(*(int64*)GETSTRUCT(row), 0) : 0;
  systable_endscan_ordered(scan);
  index_close(index, AccessShareLock);
  table_close(commits, NoLock);
  return number;
}
