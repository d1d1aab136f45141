/* How far a dump's snapshots are the original's. pg_dump adds the gap that follows from this to its
 * copy of spanclock.gaps, and the restored database ends that gap when it first uses the clock. */

#include <postgres.h>

#include <access/table.h>
#include <access/tableam.h>
#include <access/transam.h>
#include <access/xlog.h>
#include <catalog/namespace.h>
#include <catalog/pg_namespace.h>
#include <fmgr.h>
#include <miscadmin.h>
#include <storage/lmgr.h>
#include <utils/acl.h>
#include <utils/lsyscache.h>
#include <utils/snapmgr.h>

#include "catalogs.h"
#include "clock.h"
#include "gaps.h"
#include "guard.h"
#include "ledgers.h"
#include "manifest.h"
#include "marks.h"
#include "proposals.h"
#include "restore.h"
#include "rows.h"
#include "subscriptions.h"
#include "tables.h"
#include "timeline.h"
#include "values.h"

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

/* Its row as the snapshot has it, or NULL. */
static const FormData_pg_class* class_of(Oid table, Snapshot snapshot) {
  const List* rows =
      catalog_rows(RelationRelationId, ClassOidIndexId, snapshot, Anum_pg_class_oid, table, 0, 0);
  return rows ? ROW_AT(Form_pg_class, rows, 0) : NULL;
}

static bool has_renamed_column(Oid table) {
  const List* columns = catalog_rows(AttributeRelationId, AttributeRelidNumIndexId,
                                     GetActiveSnapshot(), Anum_pg_attribute_attrelid, table, 0, 0);
  for (int i = 0; i < list_length(columns); ++i) {
    const FormData_pg_attribute* then = ROW_AT(Form_pg_attribute, columns, i);
    if (!then->attisdropped && get_attnum(table, NameStr(then->attname)) != then->attnum)
      return true;
  }
  return false;
}

/* Whether it has had another name since the snapshot, if only for a while. The snapshot keeps those
 * versions of its row from being pruned. */
static bool had_other_name(Oid schema) {
  const List* versions = catalog_rows(NamespaceRelationId, NamespaceOidIndexId, SnapshotAny,
                                      Anum_pg_namespace_oid, schema, 0, 0);
  for (int i = 0; i < list_length(versions); ++i) {
    const TransactionId maker = HeapTupleHeaderGetXmin(((HeapTuple)list_nth(versions, i))->t_data);
    if (XidInMVCCSnapshot(maker, GetActiveSnapshot()) && TransactionIdDidCommit(maker) &&
        get_namespace_oid(NameStr(ROW_AT(Form_pg_namespace, versions, i)->nspname), true) != schema)
      return true;
  }
  return false;
}

/* Any role may make the dump's check, so it keeps locks only for what that role could dump. */
static bool may_read(Oid table) {
  bool is_dropped = false;
  return pg_class_aclcheck_ext(table, GetUserId(), ACL_SELECT, &is_dropped) == ACLCHECK_OK;
}

static bool was_renamed(const FormData_pg_class* then, const FormData_pg_class* now) {
  /* pg_dump's locks keep the other names from now on, but not this one. A rename waits for it
   * (guard.c). The dump doesn't wait, as a deadlock with a parallel one would go unnoticed. */
  if (may_read(now->oid) && !try_lock_object(NamespaceRelationId, now->relnamespace, ShareLock))
    return true;
  return strcmp(NameStr(then->relname), NameStr(now->relname)) != 0 ||
         then->relnamespace != now->relnamespace ||
         is_schema_renamed(now->relnamespace, GetActiveSnapshot()) ||
         had_other_name(now->relnamespace) || has_renamed_column(now->oid);
}

/* The schema that has this one's name in the snapshot, or 0. */
static Oid old_namesake(Oid schema) {
  const char* name = get_namespace_name(schema);
  List* old = catalog_rows(NamespaceRelationId, InvalidOid, GetActiveSnapshot(), 0, 0, 0, 0);
  Oid found = InvalidOid;
  for (int i = 0; name && i < list_length(old); ++i)
    if (strcmp(NameStr(ROW_AT(Form_pg_namespace, old, i)->nspname), name) == 0)
      found = ROW_AT(Form_pg_namespace, old, i)->oid;
  list_free_deep(old);
  return found;
}

/* Whether a table that the snapshot doesn't see has the name of one that it does. */
static bool took_old_name(const FormData_pg_class* now) {
  List* old = catalog_rows(RelationRelationId, InvalidOid, GetActiveSnapshot(),
                           Anum_pg_class_relnamespace, old_namesake(now->relnamespace), 0, 0);
  bool found = false;
  for (int i = 0; i < list_length(old); ++i)
    found |= strcmp(NameStr(ROW_AT(Form_pg_class, old, i)->relname), NameStr(now->relname)) == 0;
  list_free_deep(old);
  return found;
}

/* VACUUM FULL changes the file too, but not what the snapshot sees. */
static bool was_rewritten(const FormData_pg_class* then, const FormData_pg_class* now) {
  return then->relfilenode != now->relfilenode &&
         (hides_all_rows(now->oid, GetActiveSnapshot()) || shows_later_rows(now->oid));
}

/* pg_dump describes a row type as its snapshot has it, but copies the values as they are by then,
 * and takes no lock on the type. */
static void refuse_changed_types(Oid table) {
  const List* types = may_read(table) ? row_types_in(table) : NIL;
  for (int i = 0; i < list_length(types); ++i) {
    const Oid type = list_nth_oid(types, i);
    const FormData_pg_class* then = class_of(type, GetActiveSnapshot());
    const FormData_pg_class* now =
        ConditionalLockRelationOid(type, AccessShareLock) ? class_of(type, NULL) : NULL;
    if (then && (!now || now->relnatts != then->relnatts))
      ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
              errmsg("the type \"%s\" was altered after this dump began, so a ledger's rows might "
                     "not be restored",
                     NameStr(then->relname)),
              errhint("Dump again."));
  }
}

/* pg_dump takes its snapshot before its locks, and copies by the names in that snapshot. A table
 * that was rewritten in between shows other rows, and a name may have come to mean something else.
 */
static void refuse_changed_ledgers(void) {
  const List* tables = ledger_tables();
  for (int i = 0; i < list_length(tables); ++i) {
    const FormData_pg_class* then = class_of(list_nth_oid(tables, i), GetActiveSnapshot());
    const FormData_pg_class* now = class_of(list_nth_oid(tables, i), NULL);
    if (now && (then ? was_renamed(then, now) || was_rewritten(then, now) : took_old_name(now)))
      ereport(
          ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
          errmsg("\"%s\" was rewritten or replaced after this dump began, or it, its schema or a "
                 "column was renamed, so the dump might not have its rows",
                 NameStr(now->relname)),
          errhint("Dump again."));
    if (then) refuse_changed_types(then->oid);
  }
}

/* An empty table may leave a ledger without a discard. The dump still restores it as part of one,
 * with whatever rows its name has come to show. */
static void refuse_changed_former_ledgers(void) {
  const List* tables = ledger_tables_in(GetActiveSnapshot());
  for (int i = 0; i < list_length(tables); ++i) {
    const FormData_pg_class* then = class_of(list_nth_oid(tables, i), GetActiveSnapshot());
    const FormData_pg_class* now = class_of(list_nth_oid(tables, i), NULL);
    if (!then || then->relpersistence == RELPERSISTENCE_TEMP || is_in_ledger(then->oid)) continue;
    if (!now || was_renamed(then, now) || then->relfilenode != now->relfilenode)
      ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
              errmsg("\"%s\" left its ledger after this dump began, and was dropped, rewritten or "
                     "renamed, so the dump might have other rows for it",
                     NameStr(then->relname)),
              errhint("Dump again."));
  }
}

/* pg_dump locks an extension's tables only as it copies them. A VACUUM FULL before that freezes
 * rows by the primary's snapshots alone, so a standby's older one sees later stamps and gaps. */
static void refuse_rewritten_on_standby(Table table) {
  if (!GetActiveSnapshot()->takenDuringRecovery) return;
  const Oid id = lock_table(table, AccessShareLock);
  const FormData_pg_class* then = class_of(id, GetActiveSnapshot());
  if (!then || then->relfilenode != class_of(id, NULL)->relfilenode)
    ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
            errmsg("spanclock.%s was rewritten after this dump began on a standby, so the dump "
                   "can't tell which commits it lacks",
                   get_rel_name(id)),
            errhint("Dump again."));
}

/* A time up to which every commit has ended, and is here. A standby doesn't know those that are
 * under way, and a server that was just promoted or restarted has yet to write its gap: both go by
 * the marks alone. */
static int64 held_up_to(void) {
  const int64 closed_ns = peek_marks().closed_ns;
  const int64 marked_ns = closed_ns == kNeverUsed ? restored_up_to(GetActiveSnapshot()) : closed_ns;
  if (marked_ns == kPartlyRestored) return kNeverUsed;
  if (RecoveryInProgress() || is_on_new_timeline()) return marked_ns;
  const int64 past_ns = await_next_sync();
  const int64 under_way_ns = await_floors(PG_INT64_MIN);
  return Min(Max(marked_ns, past_ns), under_way_ns - 1);
}

/* The original may commit at any time after it. The commits that are under way are looked for
 * first, so that one which ends meanwhile is found in spanclock.commits. For a subscriber to the
 * stamps, no time is sure. */
PG_FUNCTION_INFO_V1(sql_dump_is_whole_to);
Datum sql_dump_is_whole_to(PG_FUNCTION_ARGS) {
  if (RecoveryInProgress()) lock_schema_names(AccessShareLock);
  /* What it then emptied or changed may be no ledger any more. */
  if (misses_a_discard(GetActiveSnapshot()))
    ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
            errmsg("snapshots were discarded after this dump began, so it might change them"),
            errhint("Dump again."));
  refuse_rewritten_on_standby(kGaps);
  refuse_rewritten_on_standby(kCommits);
  refuse_changed_ledgers();
  refuse_changed_former_ledgers();
  if (may_lack_published_commits()) PG_RETURN_INT64(PG_INT64_MIN);
  /* The first use will add that gap, and a dump of this version says that it has done so. */
  if (owes_old_past_gap()) PG_RETURN_INT64(kNeverUsed);
  const int64 held_ns = held_up_to();
  const int64 unseen_ns = lowest_unseen_stamp();
  const int64 restored_ns = start_of_unwritten_gap();
  PG_RETURN_INT64(Min(Min(held_ns, restored_ns), unseen_ns - 1));
}
