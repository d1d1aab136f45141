/* The triggers of the extension's own tables. The extension writes those without statements, so
 * what comes here is from a superuser, a restore, or a subscriber's worker. A worker fires only the
 * triggers on rows, except in a table's first copy and for TRUNCATE. */

#include <postgres.h>

#include <commands/trigger.h>
#include <miscadmin.h>
#include <replication/logicalworker.h>
#include <utils/builtins.h>
#include <utils/rel.h>
#include <utils/snapmgr.h>

#include "admission.h"
#include "catalogs.h"
#include "manifest.h"
#include "marks.h"
#include "numbers.h"
#include "origin.h"
#include "proposals.h"
#include "rows.h"
#include "subscriptions.h"
#include "tables.h"
#include "timeline.h"

static const Table kAnyTable = kTableCount;

/* Any role may put a trigger function on a table of its own. */
static const TriggerData* own_event(FunctionCallInfo fcinfo, Table table) {
  const TriggerData* event = CALLED_AS_TRIGGER(fcinfo) ? (TriggerData*)fcinfo->context : NULL;
  const Oid id = event ? RelationGetRelid(event->tg_relation) : InvalidOid;
  if (!event || !(table == kAnyTable ? is_own_table(id) : id == find_table(table, NoLock)))
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("only a trigger of Spanclock's own tables may call this"));
  return event;
}

static Datum column_of(const TriggerData* event, int column) {
  return slot_getattr(event->tg_trigslot, column, &(bool){false});
}

static void require_restore(void) {
  if (!may_restore())
    ereport(ERROR, errcode(ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION),
            errmsg("this database is in use, so only its own commits may add stamps"),
            errdetail("Their numbers could be those of its own transactions."),
            errhint("Restore into a new database, and don't use it until that has ended."));
}

/* Rights to the tables are not enough, since pg_write_all_data and grants on whole schemas give
 * them to roles that were only meant to write data. */
PG_FUNCTION_INFO_V1(sql_refuse_other_writers);
Datum sql_refuse_other_writers(PG_FUNCTION_ARGS) {
  const TriggerData* event = own_event(fcinfo, kAnyTable);
  const bool inserts = TRIGGER_FIRED_BY_INSERT(event->tg_event);
  if (IsLogicalWorker() ? !inserts : !superuser() && !(inserts && may_restore()))
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("only a superuser's own session may change spanclock.%s",
                   RelationGetRelationName(event->tg_relation)),
            errhint("A login that was granted INSERT on Spanclock's tables may restore a dump into "
                    "a database that was never used."));
  PG_RETURN_POINTER(NULL);
}

/* For the changes that a publisher must not make here. Its marks speak of its own database, and it
 * doesn't know which stamps this one's rows still need. */
PG_FUNCTION_INFO_V1(sql_skip_published_change);
Datum sql_skip_published_change(PG_FUNCTION_ARGS) {
  const TriggerData* event = own_event(fcinfo, kAnyTable);
  if (IsLogicalWorker()) PG_RETURN_POINTER(NULL);
  PG_RETURN_POINTER(TRIGGER_FIRED_BY_UPDATE(event->tg_event) ? event->tg_newtuple
                                                             : event->tg_trigtuple);
}

PG_FUNCTION_INFO_V1(sql_keep_used_stamps);
Datum sql_keep_used_stamps(PG_FUNCTION_ARGS) {
  own_event(fcinfo, kCommits);
  keep_used_stamps();
  PG_RETURN_POINTER(NULL);
}

/* A subscriber to the stamps gives no snapshots, so it may go on taking them. */
PG_FUNCTION_INFO_V1(sql_refuse_other_stamps);
Datum sql_refuse_other_stamps(PG_FUNCTION_ARGS) {
  own_event(fcinfo, kCommits);
  if (IsLogicalWorker()) PG_RETURN_POINTER(NULL);
  require_restore();
  note_restore_of_stamps();
  waive_earlier_gap();
  PG_RETURN_POINTER(NULL);
}

/* A subscriber may take writes of its own, and must not give out its publisher's numbers. */
PG_FUNCTION_INFO_V1(sql_note_published_stamp);
Datum sql_note_published_stamp(PG_FUNCTION_ARGS) {
  const TriggerData* event = own_event(fcinfo, kCommits);
  const int64 txn = event->tg_trigslot ? DatumGetInt64(column_of(event, 1)) : 0;
  if (txn == kDumpsMarker) {
    note_dumps_stamps();
    PG_RETURN_POINTER(NULL);
  }
  if (IsLogicalWorker() && txn != txn_number_if_any()) {
    raise_txn_base(txn);
    note_subscription();
    /* It may be prepared, and outlast the subscription. The publisher's slot decides that. */
    announce_published_stamps();
  }
  PG_RETURN_POINTER(event->tg_trigtuple);
}

PG_FUNCTION_INFO_V1(sql_note_restored_gap);
Datum sql_note_restored_gap(PG_FUNCTION_ARGS) {
  const TriggerData* event = own_event(fcinfo, kGaps);
  if (IsLogicalWorker() || HeapTupleHasNulls(event->tg_trigtuple))
    PG_RETURN_POINTER(event->tg_trigtuple);
  const int64 after_ns = DatumGetInt64(column_of(event, 1));
  const int64 before_ns = DatumGetInt64(column_of(event, 2));
  const char* cause = TextDatumGetCString(column_of(event, 3));
  if (is_manifest_entry(cause)) {
    require_restore();
    add_manifest_entry(after_ns, before_ns, cause);
    PG_RETURN_POINTER(NULL);
  }
  /* Only a subscriber's dump has this gap, and its subscription comes without the list of tables.
   */
  if (strcmp(cause, "promotion") == 0 && after_ns == PG_INT64_MIN && before_ns == PG_INT64_MAX &&
      may_restore())
    note_subscription();
  PG_RETURN_POINTER(event->tg_trigtuple);
}

/* As under use_scope, the stamps of the new scope must be above all those of the old. This host may
 * not have the new one yet, so the commits wait for that, and the worker doesn't. */
static void follow_scope(void) {
  lock_table(kTimescale, AccessExclusiveLock);
  if (peek_marks().closed_ns != kNeverUsed) keep_stamps_above(highest_stamp());
  note_copied_scope();
}

PG_FUNCTION_INFO_V1(sql_keep_own_timescale);
Datum sql_keep_own_timescale(PG_FUNCTION_ARGS) {
  const TriggerData* event = own_event(fcinfo, kTimescale);
  if (!IsLogicalWorker()) PG_RETURN_POINTER(event->tg_trigtuple);
  if (TRIGGER_FIRED_BY_INSERT(event->tg_event)) {
    if (catalog_rows(RelationGetRelid(event->tg_relation), InvalidOid, SnapshotSelf, 0, 0, 0, 0))
      PG_RETURN_POINTER(NULL);
    follow_scope();
  } else if (!give_up_copied_scope(HeapTupleHeaderGetRawXmin(event->tg_trigtuple->t_data))) {
    PG_RETURN_POINTER(NULL);
  }
  PG_RETURN_POINTER(event->tg_trigtuple);
}
