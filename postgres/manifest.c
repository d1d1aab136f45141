#include "manifest.h"

#include <access/heapam.h>
#include <access/table.h>
#include <access/xact.h>
#include <catalog/namespace.h>
#include <catalog/partition.h>
#include <catalog/pg_inherits.h>
#include <catalog/pg_publication.h>
#include <storage/bufmgr.h>
#include <utils/builtins.h>
#include <utils/lsyscache.h>
#include <utils/rel.h>
#include <utils/snapmgr.h>

#include "catalogs.h"
#include "gaps.h"
#include "ledgers.h"
#include "marks.h"
#include "numbers.h"
#include "publisher.h"
#include "subscriptions.h"
#include "tables.h"
#include "tally.h"

/* A row of spanclock.manifest. */
typedef struct {
  int64 value, checksum;
  const List* names;
  Oid table; /* 0 if there was none when the entry came */
  const int2vector* columns;
} Entry;

/* The places of an entry's names. The details are a ledger's columns, or a publication. */
enum { kSource, kKind, kSchema, kTable, kDetails };

static const char* name_at(const List* names, int place) {
  return place < list_length(names) ? list_nth(names, place) : "";
}

/* Those of one kind, or all that speak of a dump if that is NULL. */
static List* read_entries(const char* kind, Snapshot snapshot) {
  const Oid id = find_table(kManifest, AccessShareLock);
  if (!OidIsValid(id)) return NIL;
  Relation table = table_open(id, NoLock);
  const List* rows = catalog_rows(id, InvalidOid, snapshot, 0, 0, 0, 0);
  List* entries = NIL;
  for (int i = 0; i < list_length(rows); ++i) {
    Datum values[5];
    heap_deform_tuple(list_nth(rows, i), RelationGetDescr(table), values,
                      (bool[lengthof(values)]){0});
    Entry* entry = palloc(sizeof(Entry));
    *entry = (Entry){DatumGetInt64(values[0]), DatumGetInt64(values[1]),
                     split_names(TextDatumGetCString(values[2])), DatumGetObjectId(values[3]),
                     (int2vector*)DatumGetPointer(values[4])};
    if (strcmp(name_at(entry->names, kind ? kKind : kSource), kind ? kind : "dump") == 0)
      entries = lappend(entries, entry);
  }
  table_close(table, AccessShareLock);
  return entries;
}

static bool is_table(Oid id) {
  return get_rel_relkind(id) == RELKIND_RELATION ||
         get_rel_relkind(id) == RELKIND_PARTITIONED_TABLE;
}

static void bind_by_name(Entry* entry) {
  entry->table = get_relname_relid(name_at(entry->names, kTable),
                                   get_namespace_oid(name_at(entry->names, kSchema), true));
  /* A subscriber can't receive an empty one in binary. */
  int2vector* columns = buildint2vector(NULL, Max(list_length(entry->names) - kDetails, 1));
  for (int i = 0; i < columns->dim1; ++i)
    columns->values[i] = get_attnum(entry->table, name_at(entry->names, kDetails + i));
  entry->columns = columns;
}

bool is_manifest_entry(const char* cause) { return strncmp(cause, "dump,", strlen("dump,")) == 0; }

void add_manifest_entry(int64 value, int64 checksum, const char* cause) {
  Entry entry = {.names = split_names(cause)};
  bind_by_name(&entry);
  Datum values[] = {Int64GetDatum(value), Int64GetDatum(checksum), CStringGetTextDatum(cause),
                    ObjectIdGetDatum(entry.table), PointerGetDatum(entry.columns)};
  Relation table = table_open(lock_table(kManifest, RowExclusiveLock), NoLock);
  simple_heap_insert(table,
                     heap_form_tuple(RelationGetDescr(table), values, (bool[lengthof(values)]){0}));
  table_close(table, NoLock);
  if (strcmp(name_at(entry.names, kKind), "end") == 0) republish();
}

void note_dumps_stamps(void) { add_manifest_entry(0, 0, "dump,stamps"); }

static bool has_pages(Oid id) {
  Relation table = try_table_open(id, AccessShareLock);
  if (!table) return false;
  const bool has_some = RelationGetNumberOfBlocks(table) > 0;
  table_close(table, AccessShareLock);
  return has_some;
}

void note_trigger_on_inserts(Oid table) {
  if (get_rel_relkind(table) != RELKIND_RELATION || get_attnum(table, "txn") <= 0 ||
      !OidIsValid(find_table(kManifest, NoLock)) || peek_marks().closed_ns != kNeverUsed ||
      has_pages(table))
    return;
  add_manifest_entry(0, 0,
                     psprintf("restore,trigger,%s,%s",
                              quote_identifier(get_namespace_name(get_rel_namespace(table))),
                              quote_identifier(get_rel_name(table))));
}

bool has_triggered_rows(void) {
  const List* entries = read_entries("trigger", SnapshotSelf);
  for (int i = 0; i < list_length(entries); ++i) {
    const Oid table = ((Entry*)list_nth(entries, i))->table;
    if (!is_in_ledger(table) || !has_pages(table)) continue;
    ereport(
        WARNING,
        errmsg(
            "a trigger may have changed restored rows of \"%s\", so this database refuses the past",
            get_rel_name(table)),
        errhint("Restore with one job, or the section post-data last and apart."));
    return true;
  }
  return false;
}

bool has_manifest(void) { return read_entries(NULL, SnapshotSelf) != NIL; }

void note_restore_of_stamps(void) {
  if (OidIsValid(find_table(kManifest, NoLock)) && !has_restored_stamps())
    add_manifest_entry(0, 0, "restore,loaded");
}

bool has_restored_stamps(void) { return read_entries("loaded", SnapshotSelf) != NIL; }

bool lacks_word_on_old_past(void) {
  /* A manifest without an end costs the whole past anyway. */
  return !read_entries("version", SnapshotSelf) &&
         (!has_manifest() || read_entries("end", SnapshotSelf)) && !has_old_past_gap();
}

void delete_dumps_gap(void) {
  const List* ends = read_entries("end", SnapshotSelf);
  const int64 whole_ns = ends ? ((Entry*)linitial(ends))->value : kNeverUsed;
  if (whole_ns <= kNeverUsed || read_entries("gap_deleted", SnapshotSelf) ||
      !has_just_subscribed_to(((Entry*)linitial(ends))->checksum))
    return;
  delete_first_gap_after(whole_ns);
  add_manifest_entry(0, 0, "dump,gap_deleted");
}

/* How the ledger differs from the dump's, or NULL. One that was left out gives no answers. */
static const char* difference_in(Entry* ledger, Snapshot snapshot) {
  if (!is_table(ledger->table)) bind_by_name(ledger);
  if (!is_table(ledger->table)) return NULL;
  const char* name = get_rel_name(ledger->table);
  if (ledger->value < 0) return psprintf("The dump left out all or part of \"%s\".", name);
  /* A subscriber may keep the rows in a plain table, and its takeover's gap covers the past. */
  if (!is_in_ledger(ledger->table) && !may_lack_published_commits())
    return psprintf("\"%s\" lacks a ledger's triggers.", name);
  List* columns = NIL;
  for (int i = 0; i < Min(ledger->columns->dim1, list_length(ledger->names) - kDetails); ++i) {
    char* column = get_attname(ledger->table, ledger->columns->values[i], true);
    if (!column) return psprintf("\"%s\" lacks a column.", name);
    columns = lappend(columns, column);
  }
  const List* parts = find_all_inheritors(ledger->table, NoLock, NULL);
  Tally tally = {0};
  for (int i = 0; i < list_length(parts); ++i)
    tally_rows(list_nth_oid(parts, i), columns, snapshot, &tally);
  if (tally.rows != ledger->value)
    return psprintf("\"%s\" has " INT64_FORMAT " rows, and the original had " INT64_FORMAT ".",
                    name, tally.rows, ledger->value);
  /* This is asked after the count, which may have met a row that has only just come. */
  if (has_taken_published_stamps())
    return psprintf("\"%s\" was loaded after a subscription had brought other rows.", name);
  if (tally.checksum == ledger->checksum) return NULL;
  return psprintf(
      "\"%s\" has other values, as when a generated column's formula has changed, or a parallel "
      "restore has run a trigger on its rows.",
      name);
}

/* The dump's ledgers that have yet to be found as it had them. */
static List* unmatched_ledgers(Snapshot snapshot) {
  const List* matches = read_entries("matched", snapshot);
  const List* ledgers = read_entries("ledger", snapshot);
  List* unmatched = NIL;
  for (int i = 0; i < list_length(ledgers); ++i) {
    bool is_matched = false;
    Entry* ledger = list_nth(ledgers, i);
    for (int j = 0; j < list_length(matches); ++j) {
      const List* names = ((Entry*)list_nth(matches, j))->names;
      is_matched |= strcmp(name_at(names, kTable), name_at(ledger->names, kTable)) == 0 &&
                    strcmp(name_at(names, kSchema), name_at(ledger->names, kSchema)) == 0;
    }
    if (!is_matched) unmatched = lappend(unmatched, ledger);
  }
  return unmatched;
}

/* As restored_up_to, for these ledgers. It binds those whose tables have come since. */
static int64 compare(const List* ledgers, Snapshot snapshot) {
  const List* ends = read_entries("end", snapshot);
  const char* difference = NULL;
  if (read_entries("differed", snapshot)) difference = "It differed before it took other rows.";
  if (!read_entries("stamps", snapshot)) difference = "spanclock.commits was not restored.";
  if (!ends) difference = "spanclock.gaps was not restored.";
  for (int i = 0; !difference && i < list_length(ledgers); ++i)
    difference = difference_in(list_nth(ledgers, i), snapshot);
  if (!difference) return ((Entry*)linitial(ends))->value;
  ereport(WARNING,
          errmsg("this restored database is not as the original was, so it refuses the past"),
          errdetail("%s", difference));
  return kPartlyRestored;
}

int64 restored_up_to(Snapshot snapshot) {
  return read_entries(NULL, snapshot) ? compare(unmatched_ledgers(snapshot), snapshot) : kNeverUsed;
}

void compare_ledgers_now(void) {
  if (!has_manifest() || read_entries("differed", SnapshotSelf)) return;
  PushActiveSnapshot(GetTransactionSnapshot()); /* a commit has none, and long values need one */
  const List* ledgers = unmatched_ledgers(SnapshotSelf);
  const bool differs = compare(ledgers, SnapshotSelf) == kPartlyRestored;
  PopActiveSnapshot();
  if (differs) add_manifest_entry(0, 0, "dump,differed");
  for (int i = 0; !differs && i < list_length(ledgers); ++i) {
    const Entry* ledger = list_nth(ledgers, i);
    if (!is_table(ledger->table)) continue; /* it may yet be restored */
    add_manifest_entry(
        ledger->table, 0,
        psprintf("dump,matched,%s,%s", quote_identifier(name_at(ledger->names, kSchema)),
                 quote_identifier(name_at(ledger->names, kTable))));
  }
}

bool is_compared(Oid table) {
  if (peek_marks().closed_ns != kNeverUsed || !has_noted_subscription()) return false;
  const List* tables = get_rel_relispartition(table) ? get_partition_ancestors(table) : NIL;
  const List* matches = read_entries("matched", SnapshotSelf);
  for (int i = 0; i < list_length(matches); ++i) {
    const Oid ledger = (Oid)((Entry*)list_nth(matches, i))->value; /* it may have been renamed */
    if (ledger == table || list_member_oid(tables, ledger)) return true;
  }
  return false;
}

void republish(void) {
  if (peek_marks().closed_ns != kNeverUsed) return;
  /* In a parallel restore, neither of the two transactions would see the other's work. */
  lock_object(PublicationRelationId, InvalidOid, ExclusiveLock);
  const List* entries = read_entries("publication", SnapshotSelf);
  for (int i = 0; i < list_length(entries); ++i) {
    const Entry* entry = list_nth(entries, i);
    const Publication* publication = GetPublicationByName(name_at(entry->names, kDetails), true);
    if (!publication || publication->alltables || !is_own_table(entry->table) || !may_restore())
      continue;
    PublicationRelInfo member = {.relation = table_open(entry->table, ShareUpdateExclusiveLock)};
    publication_add_relation(publication->oid, &member, true);
    table_close(member.relation, NoLock);
    CommandCounterIncrement();
  }
}
