#include "admission.h"

#include <access/heapam.h>
#include <catalog/pg_inherits.h>
#include <commands/tablecmds.h>
#include <executor/spi.h>
#include <miscadmin.h>
#include <replication/logicalworker.h>
#include <storage/lmgr.h>
#include <storage/proc.h>
#include <utils/acl.h>
#include <utils/lsyscache.h>
#include <utils/snapmgr.h>

#include "catalogs.h"
#include "commit.h"
#include "gaps.h"
#include "instance.h"
#include "ledgers.h"
#include "manifest.h"
#include "marks.h"
#include "numbers.h"
#include "proposals.h"
#include "renumber.h"
#include "rows.h"
#include "subscriptions.h"
#include "tables.h"

static bool could_have_old_stamp(int64 txn) { return txn > 0 && is_foreign(txn); }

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

void keep_used_stamps(void) {
  /* The ledgers' locks come first, as they do for a command that admits rows. */
  const List* tables = ledger_tables();
  for (int i = 0; i < list_length(tables); ++i)
    if (get_rel_relkind(list_nth_oid(tables, i)) == RELKIND_RELATION)
      LockRelationOid(list_nth_oid(tables, i), AccessShareLock);
  lock_old_stamps(true);
  require_stamps(ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION);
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

/* A subscriber to the stamps gives no snapshots, so if it has discarded any that it gave, a
 * publisher's rows change none. The floor makes the first snapshot after a takeover wait for them.
 */
static bool takes_published_rows(void) {
  static LocalTransactionId allowed_in;
  if (!IsLogicalWorker()) return false;
  if (allowed_in == MyProc->lxid) return true;
  announce_published_stamps();
  if (!subscribes_to_stamps()) return false;
  /* The gaps are read only if need be, since a discard locks out their readers before version 4. */
  const int64 shown_ns = highest_snapshot_ns();
  if (shown_ns != kNeverUsed && shown_ns >= discarded_before_ns()) return false;
  allowed_in = MyProc->lxid;
  return true;
}

/* A parallel restore may empty and fill a partition after it has made the ledger's triggers. */
static bool is_harmless(const TriggerData* change) {
  const Oid table = RelationGetRelid(change->tg_relation);
  if (TRIGGER_FIRED_BY_INSERT(change->tg_event)) {
    /* Only that kind has the row, and doesn't drop it by returning NULL. */
    if (!TRIGGER_FIRED_FOR_ROW(change->tg_event) || !TRIGGER_FIRED_AFTER(change->tg_event))
      return false;
    if (!has_own_number(change))
      return (may_restore() && (IsLogicalWorker() || !is_compared(table))) ||
             takes_published_rows();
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
                  "feeds a ledger must leave that column out. A subscriber to spanclock.commits "
                  "that has given snapshots takes it after CALL spanclock.discard_snapshots()."));
}
