#include "manifest.h"

#include <access/heapam.h>
#include <access/table.h>
#include <access/tableam.h>
#include <access/xact.h>
#include <catalog/namespace.h>
#include <catalog/pg_inherits.h>
#include <catalog/pg_publication.h>
#include <miscadmin.h>
#include <storage/lmgr.h>
#include <utils/acl.h>
#include <utils/builtins.h>
#include <utils/lsyscache.h>
#include <utils/rel.h>
#include <utils/rls.h>
#include <utils/snapmgr.h>

#include "catalogs.h"
#include "clock.h"
#include "ledgers.h"
#include "marks.h"
#include "tables.h"
#include "values.h"

/* A row of spanclock.manifest. */
typedef struct {
  int64 value, checksum;
  NameData kind, schema, table, publication;
} Entry;

static List* read_items(Snapshot snapshot) {
  const Oid id = find_table(kManifest, AccessShareLock);
  if (!OidIsValid(id)) return NIL;
  Relation table = table_open(id, NoLock);
  TableScanDesc scan = table_beginscan(table, snapshot, 0, NULL);
  List* items = NIL;
  for (HeapTuple row = NULL; (row = heap_getnext(scan, ForwardScanDirection));) {
    HeapTuple copy = heap_copytuple(row);
    items = lappend(items, GETSTRUCT(copy));
  }
  table_endscan(scan);
  table_close(table, AccessShareLock);
  return items;
}

static bool is_a(const char* kind, const Entry* item) {
  return strcmp(NameStr(item->kind), kind) == 0;
}

static const Entry* find_item(const List* items, const char* kind) {
  for (int i = 0; i < list_length(items); ++i)
    if (is_a(kind, list_nth(items, i))) return list_nth(items, i);
  return NULL;
}

static Oid table_of(const Entry* item) {
  return get_relname_relid(NameStr(item->table), get_namespace_oid(NameStr(item->schema), true));
}

static void add_item(const char* kind, int64 value) {
  Entry item = {0};
  namestrcpy(&item.kind, kind);
  Datum values[] = {Int64GetDatum(value),      Int64GetDatum(0),
                    NameGetDatum(&item.kind),  NameGetDatum(&item.schema),
                    NameGetDatum(&item.table), NameGetDatum(&item.publication)};
  Relation table = table_open(lock_table(kManifest, RowExclusiveLock), NoLock);
  simple_heap_insert(table,
                     heap_form_tuple(RelationGetDescr(table), values, (bool[lengthof(values)]){0}));
  table_close(table, NoLock);
}

void note_dumps_stamps(void) { add_item("stamps", 0); }

void note_dumps_end(int64 whole_ns) { add_item("gaps", whole_ns); }

int64 dumps_end(void) {
  const Entry* gaps = find_item(read_items(SnapshotSelf), "gaps");
  return gaps ? gaps->value : kNeverUsed;
}

/* A ledger that was left out altogether gives no answers. More rows may have come from a publisher.
 */
static bool is_whole(const Entry* ledger, Snapshot snapshot) {
  const Oid root = table_of(ledger);
  if (!OidIsValid(root)) return true;
  const List* parts = find_all_inheritors(root, NoLock, NULL);
  Tally tally = {0};
  for (int i = 0; i < list_length(parts); ++i) tally_rows(list_nth_oid(parts, i), snapshot, &tally);
  return tally.rows > ledger->value ||
         (tally.rows == ledger->value && tally.checksum == ledger->checksum);
}

int64 restored_up_to(Snapshot snapshot) {
  const List* items = read_items(snapshot);
  if (!items) return kNeverUsed;
  const Entry* gaps = find_item(items, "gaps");
  if (!gaps || !find_item(items, "stamps") || !find_item(items, "end")) return kPartlyRestored;
  for (int i = 0; i < list_length(items); ++i)
    if (is_a("ledger", list_nth(items, i)) && !is_whole(list_nth(items, i), snapshot))
      return kPartlyRestored;
  return gaps->value;
}

void republish(void) {
  if (peek_marks().closed_ns != kNeverUsed) return;
  /* In a parallel restore, neither of the two transactions would see the other's work. */
  lock_object(PublicationRelationId, InvalidOid, ExclusiveLock);
  const List* items = read_items(SnapshotSelf);
  for (int i = 0; i < list_length(items); ++i) {
    const Entry* item = list_nth(items, i);
    const Publication* publication = GetPublicationByName(NameStr(item->publication), true);
    if (!publication || publication->alltables || !is_own_table(table_of(item)) || !may_restore())
      continue;
    PublicationRelInfo member = {.relation = table_open(table_of(item), ShareUpdateExclusiveLock)};
    publication_add_relation(publication->oid, &member, true);
    table_close(member.relation, NoLock);
    CommandCounterIncrement();
  }
}

/* Any role can learn a table's size from the statistics, but the checksum tells of its values. */
PG_FUNCTION_INFO_V1(sql_tally);
Datum sql_tally(PG_FUNCTION_ARGS) {
  const Oid table = PG_GETARG_OID(0);
  Tally tally = {0};
  if (get_rel_relkind(table) == RELKIND_RELATION && is_in_ledger(table)) {
    /* A deadlock among the sessions of a parallel dump would go unnoticed. */
    if (!ConditionalLockRelationOid(table, AccessShareLock))
      ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
              errmsg("\"%s\" is locked, so this dump can't count its rows", get_rel_name(table)),
              errhint("Dump again."));
    tally_rows(table, GetActiveSnapshot(), &tally);
    if (tally.checksum != 0 && (pg_class_aclcheck(table, GetUserId(), ACL_SELECT) != ACLCHECK_OK ||
                                check_enable_rls(table, InvalidOid, true) == RLS_ENABLED))
      tally.checksum = 0;
    UnlockRelationOid(table, AccessShareLock);
  }
  return result_row(fcinfo, (Datum[]){Int64GetDatum(tally.rows), Int64GetDatum(tally.checksum)});
}
