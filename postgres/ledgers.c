#include "ledgers.h"

#include <access/table.h>
#include <access/xact.h>
#include <catalog/namespace.h>
#include <catalog/partition.h>
#include <catalog/pg_inherits.h>
#include <catalog/pg_proc.h>
#include <catalog/pg_type.h>
#include <commands/extension.h>
#include <commands/trigger.h>
#include <miscadmin.h>
#include <parser/parse_coerce.h>
#include <utils/builtins.h>
#include <utils/guc.h>
#include <utils/lsyscache.h>
#include <utils/partcache.h>
#include <utils/rel.h>
#include <utils/syscache.h>

#include "catalogs.h"
#include "tables.h"

static const struct Guard {
  const char* name;
  int16 timing, events;
  bool on_rows;
} kGuards[] = {
    /* An insert is checked afterwards, when no other trigger can change the row any more. */
    {"spanclock_insert", TRIGGER_TYPE_AFTER, TRIGGER_TYPE_INSERT, true},
    {"spanclock_change", TRIGGER_TYPE_BEFORE, TRIGGER_TYPE_UPDATE | TRIGGER_TYPE_DELETE, true},
    {"spanclock_truncate", TRIGGER_TYPE_BEFORE, TRIGGER_TYPE_TRUNCATE, false}};

static List* triggers_of(Oid table) {
  return catalog_rows(TriggerRelationId, TriggerRelidNameIndexId, NULL, Anum_pg_trigger_tgrelid,
                      table, 0, 0);
}

/* Whatever rights the user has to the schema. */
static Oid guard_function(void) {
  return GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum("refuse_change"),
                         PointerGetDatum(buildoidvector(NULL, 0)),
                         ObjectIdGetDatum(get_namespace_oid("spanclock", true)));
}

bool is_ours(const FormData_pg_trigger* trigger) {
  return get_func_namespace(trigger->tgfoid) == get_namespace_oid("spanclock", true);
}

bool guards_rows(const FormData_pg_trigger* trigger) {
  return TRIGGER_FOR_ROW(trigger->tgtype) && trigger->tgfoid == guard_function();
}

bool is_in_ledger_without(Oid table, Oid trigger) {
  const List* triggers = is_own_table(table) ? NIL : triggers_of(table);
  for (int i = 0; i < list_length(triggers); ++i)
    if (ROW_AT(Form_pg_trigger, triggers, i)->oid != trigger &&
        guards_rows(ROW_AT(Form_pg_trigger, triggers, i)))
      return true;
  return false;
}

bool is_in_ledger(Oid table) { return is_in_ledger_without(table, InvalidOid); }

List* ledger_tables_in(Snapshot snapshot) {
  const List* triggers = catalog_rows(TriggerRelationId, InvalidOid, snapshot, 0, 0, 0, 0);
  List* tables = NIL;
  for (int i = 0; i < list_length(triggers); ++i)
    if (guards_rows(ROW_AT(Form_pg_trigger, triggers, i)))
      tables = lappend_oid(tables, ROW_AT(Form_pg_trigger, triggers, i)->tgrelid);
  list_sort(tables, list_oid_cmp);
  list_deduplicate_oid(tables);
  return tables;
}

List* ledger_tables(void) {
  const List* all = ledger_tables_in(NULL);
  List* tables = NIL;
  for (int i = 0; i < list_length(all); ++i)
    if (is_permanent(RelationRelationId, list_nth_oid(all, i)))
      tables = lappend_oid(tables, list_nth_oid(all, i));
  return tables;
}

bool is_unguarded(Oid table) {
  const AttrNumber txn = get_attnum(table, "txn");
  return txn > 0 && TypeCategory(get_atttype(table, txn)) == TYPCATEGORY_NUMERIC &&
         !is_own_table(table) && !is_in_ledger(table);
}

bool has_unguarded_table(void) {
  const List* ledgers = ledger_tables();
  List* tables = catalog_rows(RelationRelationId, InvalidOid, NULL, 0, 0, 0, 0);
  bool found = !ledgers;
  for (int i = 0; !found && i < list_length(tables); ++i) {
    const FormData_pg_class* table = ROW_AT(Form_pg_class, tables, i);
    found = table->relkind == RELKIND_RELATION && table->relpersistence != RELPERSISTENCE_TEMP &&
            !list_member_oid(ledgers, table->oid) && is_unguarded(table->oid);
  }
  list_free_deep(tables);
  return found;
}

static bool is_as_it_should_be(HeapTuple row, const struct Guard* guard) {
  const FormData_pg_trigger* trigger = (Form_pg_trigger)GETSTRUCT(row);
  return trigger->tgfoid == guard_function() && trigger->tgattr.dim1 == 0 &&
         !OidIsValid(trigger->tgconstraint) && heap_attisnull(row, Anum_pg_trigger_tgqual, NULL) &&
         trigger->tgtype ==
             (guard->timing | guard->events | (guard->on_rows ? TRIGGER_TYPE_ROW : 0));
}

static bool has_name_of(HeapTuple row, const struct Guard* guard) {
  return strcmp(NameStr(((Form_pg_trigger)GETSTRUCT(row))->tgname), guard->name) == 0;
}

bool is_guard(HeapTuple trigger) {
  for (const struct Guard* guard = kGuards; guard < kGuards + lengthof(kGuards); ++guard)
    if (is_as_it_should_be(trigger, guard)) return true;
  return false;
}

bool poses_as_guard(HeapTuple trigger) {
  for (const struct Guard* guard = kGuards; guard < kGuards + lengthof(kGuards); ++guard)
    if (has_name_of(trigger, guard)) return !is_as_it_should_be(trigger, guard);
  return false;
}

void require_enabled(const FormData_pg_trigger* trigger) {
  if (trigger->tgenabled != TRIGGER_FIRES_ALWAYS && trigger->tgenabled != TRIGGER_FIRES_ON_ORIGIN)
    ereport(ERROR, errcode(ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION),
            errmsg("\"%s\" needs its trigger %s", get_rel_name(trigger->tgrelid),
                   NameStr(trigger->tgname)));
}

void require_lasting(Oid table) {
  if (get_rel_persistence(table) != RELPERSISTENCE_PERMANENT ||
      (get_rel_relkind(table) != RELKIND_RELATION &&
       get_rel_relkind(table) != RELKIND_PARTITIONED_TABLE) ||
      leans_on_temporary(RelationRelationId, table))
    ereport(ERROR, errcode(ERRCODE_WRONG_OBJECT_TYPE),
            errmsg("%s is unlogged, temporary or foreign, or needs something temporary, so its "
                   "past snapshots could change",
                   get_rel_name(table)));
}

/* Building a partition key runs the functions in it. They get the rights of the table's owner, as
 * under VACUUM, and none of those that an extension's script has. */
static void build_key_as_owner(Relation table) {
  Oid user = InvalidOid;
  int restrictions = 0;
  GetUserIdAndSecContext(&user, &restrictions);
  SetUserIdAndSecContext(table->rd_rel->relowner, restrictions | SECURITY_RESTRICTED_OPERATION);
  const int settings = NewGUCNestLevel();
  const bool is_in_script = creating_extension;
  creating_extension = false;
  PG_TRY();
  RelationGetPartitionKey(table);
  PG_FINALLY();
  creating_extension = is_in_script;
  PG_END_TRY();
  AtEOXact_GUC(false, settings);
  SetUserIdAndSecContext(user, restrictions);
}

/* PostgreSQL needs the keys of the table and its partitions for this, and would build them with the
 * caller's rights. A table keeps its key, and can get no new partition, while it is open. */
static void make_trigger(Oid table, const struct Guard* guard) {
  const List* parts =
      guard->on_rows ? find_all_inheritors(table, ShareRowExclusiveLock, NULL) : NIL;
  List* open = NIL;
  for (int i = 0; i < list_length(parts); ++i)
    open = lappend(open, table_open(list_nth_oid(parts, i), NoLock));
  for (int i = 0; i < list_length(open); ++i) build_key_as_owner(list_nth(open, i));
  CreateTrigStmt* create = makeNode(CreateTrigStmt);
  create->replace = true;
  create->trigname = pstrdup(guard->name);
  create->row = guard->on_rows;
  create->timing = guard->timing;
  create->events = guard->events;
  CreateTriggerFiringOn(create, NULL, table, InvalidOid, InvalidOid, InvalidOid, guard_function(),
                        InvalidOid, NULL, false, false, TRIGGER_FIRES_ALWAYS);
  for (int i = 0; i < list_length(open); ++i) table_close(list_nth(open, i), NoLock);
  CommandCounterIncrement();
}

void keep_triggers_on(Oid id) {
  const List* triggers = triggers_of(id);
  for (int i = 0; i < list_length(triggers); ++i) {
    const FormData_pg_trigger* trigger = ROW_AT(Form_pg_trigger, triggers, i);
    if (!is_ours(trigger) || trigger->tgenabled == TRIGGER_FIRES_ALWAYS) continue;
    require_enabled(trigger);
    Relation table = table_open(id, ShareRowExclusiveLock);
    EnableDisableTriggerNew(table, NameStr(trigger->tgname), TRIGGER_FIRES_ALWAYS, false, false,
                            ShareRowExclusiveLock);
    table_close(table, NoLock);
    CommandCounterIncrement();
  }
}

void guard_table(Oid table) {
  require_lasting(table);
  if (get_rel_relkind(table) == RELKIND_RELATION && find_inheritance_children(table, NoLock))
    ereport(ERROR, errcode(ERRCODE_WRONG_OBJECT_TYPE),
            errmsg("no table may inherit from the ledger %s, because its rows could be changed",
                   get_rel_name(table)),
            errhint("Use PARTITION BY."));
  if (get_atttype(table, get_attnum(table, "txn")) != INT8OID)
    ereport(ERROR, errcode(ERRCODE_INTEGRITY_CONSTRAINT_VIOLATION),
            errmsg("the ledger %s needs its column txn", get_rel_name(table)));
  keep_triggers_on(table);
  const List* triggers = triggers_of(table);
  for (const struct Guard* guard = kGuards; guard < kGuards + lengthof(kGuards); ++guard) {
    /* Partitions inherit triggers on rows, but none on TRUNCATE. */
    bool has_it = guard->on_rows && get_rel_relispartition(table) &&
                  is_in_ledger(get_partition_parent(table, true));
    for (int i = 0; i < list_length(triggers); ++i)
      has_it |= has_name_of(list_nth(triggers, i), guard) &&
                is_as_it_should_be(list_nth(triggers, i), guard);
    if (!has_it) make_trigger(table, guard);
  }
}

PG_FUNCTION_INFO_V1(sql_is_in_ledger);
Datum sql_is_in_ledger(PG_FUNCTION_ARGS) { PG_RETURN_BOOL(is_in_ledger(PG_GETARG_OID(0))); }
