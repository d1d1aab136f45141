#include "values.h"

#include <catalog/pg_attrdef.h>
#include <catalog/pg_depend.h>
#include <catalog/pg_operator.h>
#include <catalog/pg_proc.h>
#include <catalog/pg_type.h>
#include <miscadmin.h>
#include <utils/datum.h>
#include <utils/lsyscache.h>
#include <utils/snapmgr.h>
#include <utils/syscache.h>

#include "catalogs.h"

static bool differ_in(AttrNumber column, HeapTuple old, HeapTuple now) {
  bool was_null = false;
  bool is_null = false;
  const Datum before = SysCacheGetAttr(PROCOID, old, column, &was_null);
  const Datum after = SysCacheGetAttr(PROCOID, now, column, &is_null);
  return was_null != is_null || (!is_null && !datum_image_eq(before, after, false, -1));
}

static List* function_rows(Oid function, Snapshot snapshot) {
  return catalog_rows(ProcedureRelationId, ProcedureOidIndexId, snapshot, Anum_pg_proc_oid,
                      function, 0, 0);
}

bool has_new_body(Oid function) {
  static const AttrNumber kBody[] = {Anum_pg_proc_prosrc,      Anum_pg_proc_probin,
                                     Anum_pg_proc_prosqlbody,  Anum_pg_proc_proargdefaults,
                                     Anum_pg_proc_proargnames, Anum_pg_proc_proconfig};
  const List* old = function_rows(function, NULL);
  const List* now = function_rows(function, SnapshotSelf);
  for (size_t i = 0; old && now && i < lengthof(kBody); ++i)
    if (differ_in(kBody[i], linitial(old), linitial(now))) return true;
  return old && now &&
         ROW_AT(Form_pg_proc, old, 0)->proisstrict != ROW_AT(Form_pg_proc, now, 0)->proisstrict;
}

List* columns_generated_by(Oid function) {
  List* columns = NIL;
  List* callers = list_make1(list_make2_oid(ProcedureRelationId, function));
  for (int next = 0; next < list_length(callers); ++next) {
    CHECK_FOR_INTERRUPTS();
    const List* callee = list_nth(callers, next);
    const List* users =
        catalog_rows(DependRelationId, DependReferenceIndexId, NULL, Anum_pg_depend_refclassid,
                     linitial_oid(callee), Anum_pg_depend_refobjid, lsecond_oid(callee));
    for (int i = 0; i < list_length(users); ++i) {
      const FormData_pg_depend* user = ROW_AT(Form_pg_depend, users, i);
      if (user->classid == ProcedureRelationId || user->classid == OperatorRelationId)
        callers = list_append_unique(callers, list_make2_oid(user->classid, user->objid));
      if (user->classid != AttrDefaultRelationId) continue;
      ObjectAddress* column = palloc(sizeof(ObjectAddress));
      *column = GetAttrDefaultColumnAddress(user->objid);
      if (OidIsValid(column->objectId) &&
          get_attgenerated(column->objectId, (AttrNumber)column->objectSubId))
        columns = lappend(columns, column);
    }
  }
  return columns;
}

/* What is left of a type without the domains, arrays and ranges around it. */
static Oid innermost(Oid type) {
  for (;;) {
    const char kind = get_typtype(type);
    if (kind == TYPTYPE_DOMAIN)
      type = getBaseType(type);
    else if (kind == TYPTYPE_MULTIRANGE)
      type = get_multirange_range(type);
    else if (kind == TYPTYPE_RANGE)
      type = get_range_subtype(type);
    else if (type_is_array(type))
      type = get_element_type(type);
    else
      return type;
  }
}

List* row_types_in(Oid table) {
  List* found = list_make1_oid(table);
  for (int next = 0; next < list_length(found); ++next) {
    CHECK_FOR_INTERRUPTS();
    List* columns = catalog_rows(AttributeRelationId, AttributeRelidNumIndexId, NULL,
                                 Anum_pg_attribute_attrelid, list_nth_oid(found, next), 0, 0);
    for (int i = 0; i < list_length(columns); ++i) {
      const Oid inner =
          get_typ_typrelid(innermost(ROW_AT(Form_pg_attribute, columns, i)->atttypid));
      if (OidIsValid(inner)) found = list_append_unique_oid(found, inner);
    }
    list_free_deep(columns);
  }
  return list_delete_first(found);
}
