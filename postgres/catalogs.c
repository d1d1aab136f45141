#include "catalogs.h"

#include <access/genam.h>
#include <access/table.h>
#include <catalog/dependency.h>
#include <catalog/namespace.h>
#include <catalog/objectaddress.h>
#include <catalog/pg_class.h>
#include <catalog/pg_depend.h>
#include <catalog/pg_namespace.h>
#include <catalog/pg_proc.h>
#include <catalog/pg_ts_config.h>
#include <catalog/pg_type.h>
#include <miscadmin.h>
#include <storage/lock.h>
#include <utils/fmgroids.h>
#include <utils/inval.h>
#include <utils/lsyscache.h>
#include <utils/memutils.h>
#include <utils/syscache.h>

static List* rows_with(Oid catalog, Oid index, Snapshot snapshot, int count, ScanKeyData* keys) {
  Relation table = table_open(catalog, AccessShareLock);
  SysScanDesc scan = systable_beginscan(table, index, OidIsValid(index), snapshot, count, keys);
  List* rows = NIL;
  for (HeapTuple row = NULL; (row = systable_getnext(scan));)
    rows = lappend(rows, heap_copytuple(row));
  systable_endscan(scan);
  table_close(table, AccessShareLock);
  return rows;
}

List* catalog_rows(Oid catalog, Oid index, Snapshot snapshot, AttrNumber first, Oid value,
                   AttrNumber second, Oid other) {
  ScanKeyData keys[2];
  ScanKeyInit(&keys[0], first, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(value));
  ScanKeyInit(&keys[1], second, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(other));
  return rows_with(catalog, index, snapshot, !!first + !!second, keys);
}

bool is_schema_renamed(Oid schema, Snapshot snapshot) {
  const List* rows = catalog_rows(NamespaceRelationId, NamespaceOidIndexId, snapshot,
                                  Anum_pg_namespace_oid, schema, 0, 0);
  return rows &&
         get_namespace_oid(NameStr(ROW_AT(Form_pg_namespace, rows, 0)->nspname), true) != schema;
}

LOCKTAG own_lock(LockKind kind, uint32 high, uint32 low) {
  LOCKTAG tag;
  SET_LOCKTAG_ADVISORY(tag, MyDatabaseId, high, low, kind);
  /* DISCARD ALL releases every lock of the users' method, even in the middle of a transaction. */
  tag.locktag_lockmethodid = DEFAULT_LOCKMETHOD;
  return tag;
}

bool is_here(const LockInstanceData* lock, LockTagType type) {
  return lock->locktag.locktag_type == type && lock->locktag.locktag_field1 == MyDatabaseId;
}

static bool acquire(Oid catalog, Oid id, LOCKMODE mode, bool waits) {
  const LOCKTAG tag = own_lock(kObjectLock, catalog, id);
  const bool is_held = LockAcquire(&tag, mode, false, !waits) != LOCKACQUIRE_NOT_AVAIL;
  AcceptInvalidationMessages();
  return is_held;
}

void lock_object(Oid catalog, Oid id, LOCKMODE mode) { acquire(catalog, id, mode, true); }

bool try_lock_object(Oid catalog, Oid id, LOCKMODE mode) {
  return acquire(catalog, id, mode, false);
}

void await_object(Oid catalog, Oid id, LOCKMODE mode) {
  const LOCKTAG tag = own_lock(kObjectLock, catalog, id);
  lock_object(catalog, id, mode);
  LockRelease(&tag, mode, false);
}

typedef struct {
  List* seen;
  bool locks;
} Walk;

/* The rows of pg_depend among which are the object's parts. Each member of a schema, and each
 * partition, leads here, so it must not list all the others. A schema has no parts. A partitioned
 * table's belong to its columns, but for its row type, which needs nothing else. */
static List* possible_parts(Oid catalog, Oid id) {
  if (catalog == NamespaceRelationId) return NIL;
  const bool is_partitioned =
      catalog == RelationRelationId && RELKIND_HAS_PARTITIONS(get_rel_relkind(id));
  ScanKeyData keys[3];
  ScanKeyInit(&keys[0], Anum_pg_depend_refclassid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(catalog));
  ScanKeyInit(&keys[1], Anum_pg_depend_refobjid, BTEqualStrategyNumber, F_OIDEQ,
              ObjectIdGetDatum(id));
  ScanKeyInit(&keys[2], Anum_pg_depend_refobjsubid, BTGreaterStrategyNumber, F_INT4GT,
              Int32GetDatum(0));
  return rows_with(DependRelationId, DependReferenceIndexId, NULL, is_partitioned ? 3 : 2, keys);
}

/* An object goes with whatever it depends on, and with any of its internal parts. */
/* NOLINTNEXTLINE(misc-no-recursion) */
static bool reaches_temporary(Oid catalog, Oid id, bool is_part, Walk* walk) {
  if (catalog == NamespaceRelationId && isAnyTempNamespace(id)) return true;
  if (list_member(walk->seen, list_make2_oid(catalog, id))) return false;
  walk->seen = lappend(walk->seen, list_make2_oid(catalog, id));
  check_stack_depth();
  CHECK_FOR_INTERRUPTS();
  const List* needs = catalog_rows(DependRelationId, DependDependerIndexId, NULL,
                                   Anum_pg_depend_classid, catalog, Anum_pg_depend_objid, id);
  for (int i = 0; i < list_length(needs); ++i) {
    const FormData_pg_depend* need = ROW_AT(Form_pg_depend, needs, i);
    const bool leads_back = is_part && need->deptype == DEPENDENCY_INTERNAL;
    if (walk->locks && !leads_back && is_definition(need->refclassid))
      lock_object(need->refclassid, need->refobjid, ShareLock);
    if (reaches_temporary(need->refclassid, need->refobjid, false, walk)) return true;
  }
  const List* parts = possible_parts(catalog, id);
  for (int i = 0; i < list_length(parts); ++i) {
    const FormData_pg_depend* part = ROW_AT(Form_pg_depend, parts, i);
    if (part->deptype == DEPENDENCY_INTERNAL &&
        reaches_temporary(part->classid, part->objid, true, walk))
      return true;
  }
  return false;
}

/* One command may walk from thousands of objects, so the memory is freed at once. */
static bool walk_from(Oid catalog, Oid id, bool locks) {
  MemoryContext own =
      AllocSetContextCreate(CurrentMemoryContext, "spanclock", ALLOCSET_DEFAULT_SIZES);
  MemoryContext outer = MemoryContextSwitchTo(own);
  const bool reaches = reaches_temporary(catalog, id, false, &(Walk){.locks = locks});
  MemoryContextSwitchTo(outer);
  MemoryContextDelete(own);
  return reaches;
}

bool is_definition(Oid catalog) {
  return catalog == TypeRelationId || catalog == ProcedureRelationId ||
         catalog == TSConfigRelationId;
}

bool is_permanent(Oid catalog, Oid id) {
  return SearchSysCacheExists1(get_object_catcache_oid(catalog), id) &&
         !isAnyTempNamespace(get_object_namespace(&(ObjectAddress){catalog, id, 0}));
}

bool leans_on_temporary(Oid catalog, Oid id) { return walk_from(catalog, id, false); }

void lock_definitions_under(Oid catalog, Oid id) { walk_from(catalog, id, true); }
