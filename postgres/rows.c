#include "rows.h"

#include <access/genam.h>
#include <access/heapam.h>
#include <access/table.h>
#include <access/tableam.h>
#include <access/xact.h>
#include <catalog/pg_inherits.h>
#include <commands/tablecmds.h>
#include <commands/trigger.h>
#include <executor/spi.h>
#include <miscadmin.h>
#include <replication/logicalworker.h>
#include <storage/lmgr.h>
#include <utils/acl.h>
#include <utils/fmgroids.h>
#include <utils/lsyscache.h>
#include <utils/rel.h>
#include <utils/snapmgr.h>

#include "catalogs.h"
#include "commit.h"
#include "ledgers.h"
#include "marks.h"
#include "proposals.h"
#include "renumber.h"
#include "tables.h"

/* Whether the table itself has a row whose number `counts`, or any row if that is NULL. */
static bool find_row(Oid id, LOCKMODE mode, Snapshot snapshot, bool (*counts)(int64)) {
  if (get_rel_relkind(id) != RELKIND_RELATION) return false;
  Relation table = table_open(id, mode);
  const AttrNumber txn = get_attnum(id, "txn");
  TupleTableSlot* row = table_slot_create(table, NULL);
  TableScanDesc scan = table_beginscan(table, snapshot, 0, NULL);
  bool found = false;
  int64 harmless = PG_INT64_MIN; /* a transaction's rows tend to be neighbours */
  while (!found && table_scan_getnextslot(scan, ForwardScanDirection, row)) {
    CHECK_FOR_INTERRUPTS();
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

static bool is_foreign(int64 txn) { return txn == 0 || txn != txn_number_if_any(); }

static bool could_have_old_stamp(int64 txn) { return txn > 0 && is_foreign(txn); }

bool has_committed_rows(Oid id) {
  return find_row(id, AccessExclusiveLock, SnapshotSelf, is_foreign);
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

static bool lacks_stamp(int64 txn) { return is_foreign(txn) && lacks_stamp_in(SnapshotSelf, txn); }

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

/* Whether it or its partitions have a row whose number `counts`. */
static bool has_row_that(Oid table, bool (*counts)(int64)) {
  const List* parts = find_all_inheritors(table, NoLock, NULL);
  for (int i = 0; i < list_length(parts); ++i)
    if (find_row(list_nth_oid(parts, i), ShareLock, SnapshotSelf, counts)) return true;
  return false;
}

/* A statement that is running keeps the triggers with which it began. */
static void require_idle(Oid id) {
  Relation table = table_open(id, ShareLock);
  CheckTableNotInUse(table, "make a ledger of");
  table_close(table, NoLock);
}

/* Deleting stamps and admitting old rows can't see each other's work until it is committed. So
 * each kind waits for the other before its check, but not for its own. */
static void lock_old_stamps(bool deletes) {
  lock_object(RelationRelationId, lock_table(kCommits, NoLock),
              deletes ? RowExclusiveLock : ShareLock);
}

void admit_rows(Oid table) {
  const List* parts = find_all_inheritors(table, NoLock, NULL);
  for (int i = 0; i < list_length(parts); ++i) require_idle(list_nth_oid(parts, i));
  const bool has_old_rows = has_row_that(table, is_foreign);
  if (has_old_rows) lock_old_stamps(false);
  if (has_old_rows && may_restore()) return;
  if (has_old_rows && (!has_discarded_snapshots() || has_row_that(table, lacks_stamp)))
    ereport(ERROR, errcode(ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION),
            errmsg("the rows of \"%s\" would change past snapshots, because this transaction "
                   "doesn't stamp them",
                   get_rel_name(table)),
            errhint("In the transaction that attaches them, first UPDATE them with SET txn = "
                    "spanclock.txn(). For a restored ledger, drop its column txn and CALL "
                    "spanclock.make_ledger, or restore the whole dump into a new database."));
  /* A transaction that is open now will see the new partition, but with its rows as they were. */
  for (int i = 0; i < list_length(parts); ++i) {
    const Oid part = list_nth_oid(parts, i);
    if (!find_row(part, ShareLock, SnapshotSelf, is_foreign) &&
        find_row(part, ShareLock, SnapshotAny, could_have_old_stamp))
      renumber_versions(part, txn_number_if_any());
  }
  if (txn_number_if_any() != 0) note_ledger_write();
}

/* For make_ledger. A table without rows asks for no stamp, and so needs no clock. */
PG_FUNCTION_INFO_V1(sql_number_for_rows);
Datum sql_number_for_rows(PG_FUNCTION_ARGS) {
  const Oid table = PG_GETARG_OID(0);
  if (!pg_class_ownercheck(table, GetUserId()))
    aclcheck_error(ACLCHECK_NOT_OWNER, OBJECT_TABLE, get_rel_name(table));
  LockRelationOid(table, AccessExclusiveLock);
  find_all_inheritors(table, AccessExclusiveLock, NULL);
  PG_RETURN_INT64(has_row_that(table, NULL) ? txn_number() : 0);
}

static bool has_own_number(const TriggerData* insert) {
  bool is_null = false;
  const int column = SPI_fnumber(RelationGetDescr(insert->tg_relation), "txn");
  return column > 0 && txn_number_if_any() != 0 &&
         DatumGetInt64(slot_getattr(insert->tg_trigslot, column, &is_null)) == txn_number_if_any();
}

/* A parallel restore may empty and fill a partition after it has made the ledger's triggers. */
static bool is_harmless(const TriggerData* change) {
  const Oid table = RelationGetRelid(change->tg_relation);
  if (TRIGGER_FIRED_BY_INSERT(change->tg_event)) {
    /* Only that kind has the row, and doesn't drop it by returning NULL. */
    if (!TRIGGER_FIRED_FOR_ROW(change->tg_event) || !TRIGGER_FIRED_AFTER(change->tg_event))
      return false;
    if (!has_own_number(change)) return may_restore();
    note_ledger_write();
    return true;
  }
  /* A detached partition keeps its trigger on TRUNCATE. */
  return TRIGGER_FIRED_BY_TRUNCATE(change->tg_event) &&
         !((is_in_ledger(table) || is_own_table(table)) && has_rows(table));
}

/* The insert is judged here because a trigger's WHEN is compiled anew for each statement. */
PG_FUNCTION_INFO_V1(sql_refuse_change);
Datum sql_refuse_change(PG_FUNCTION_ARGS) {
  if (!CALLED_AS_TRIGGER(fcinfo)) elog(ERROR, "only a trigger may call this");
  const TriggerData* change = (TriggerData*)fcinfo->context;
  if (is_harmless(change)) PG_RETURN_POINTER(NULL);
  ereport(ERROR, errcode(ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION),
          errmsg("this statement would change past snapshots of the ledger \"%s\"",
                 RelationGetRelationName(change->tg_relation)),
          errhint("Only add rows, and leave the column txn to its default. A publication that "
                  "feeds a ledger must leave that column out."));
}

/* Any role may put a trigger function on a table of its own. */
static void require_trigger_of(Table table, FunctionCallInfo fcinfo) {
  if (!CALLED_AS_TRIGGER(fcinfo) ||
      RelationGetRelid(((TriggerData*)fcinfo->context)->tg_relation) != find_table(table, NoLock))
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("only a trigger of Spanclock's own tables may call this"));
}

PG_FUNCTION_INFO_V1(sql_keep_used_stamps);
Datum sql_keep_used_stamps(PG_FUNCTION_ARGS) {
  require_trigger_of(kCommits, fcinfo);
  lock_old_stamps(true);
  require_stamps(ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION);
  PG_RETURN_POINTER(NULL);
}

/* A subscriber to the stamps gives no snapshots, so it may go on taking them. */
PG_FUNCTION_INFO_V1(sql_refuse_other_stamps);
Datum sql_refuse_other_stamps(PG_FUNCTION_ARGS) {
  require_trigger_of(kCommits, fcinfo);
  if (!IsLogicalWorker() && !may_restore())
    ereport(ERROR, errcode(ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION),
            errmsg("this database is in use, so only its own commits may add stamps"),
            errdetail("Their numbers could be those of its own transactions."),
            errhint("Restore into a new database, and don't use it until that has ended."));
  if (!IsLogicalWorker()) note_restored_stamps();
  PG_RETURN_POINTER(NULL);
}

/* A subscriber may take writes of its own, and must not give out its publisher's numbers. */
PG_FUNCTION_INFO_V1(sql_note_published_stamp);
Datum sql_note_published_stamp(PG_FUNCTION_ARGS) {
  require_trigger_of(kCommits, fcinfo);
  const TriggerData* event = (TriggerData*)fcinfo->context;
  if (IsLogicalWorker() && event->tg_trigslot) {
    const int64 txn = DatumGetInt64(slot_getattr(event->tg_trigslot, 1, &(bool){false}));
    if (is_foreign(txn)) {
      raise_txn_base(txn);
      note_subscription();
      /* It may be prepared, and outlast the subscription. The publisher's slot decides that. */
      announce_published_stamps();
    }
  }
  PG_RETURN_POINTER(event->tg_trigtuple);
}

PG_FUNCTION_INFO_V1(sql_keep_own_timescale);
Datum sql_keep_own_timescale(PG_FUNCTION_ARGS) {
  require_trigger_of(kTimescale, fcinfo);
  const TriggerData* event = (TriggerData*)fcinfo->context;
  if (!IsLogicalWorker()) PG_RETURN_POINTER(event->tg_trigtuple);
  if (TRIGGER_FIRED_BY_INSERT(event->tg_event)) {
    if (find_row(RelationGetRelid(event->tg_relation), NoLock, SnapshotSelf, NULL))
      PG_RETURN_POINTER(NULL);
    note_copied_scope();
  } else if (!give_up_copied_scope(HeapTupleHeaderGetRawXmin(event->tg_trigtuple->t_data))) {
    PG_RETURN_POINTER(NULL);
  }
  PG_RETURN_POINTER(event->tg_trigtuple);
}
