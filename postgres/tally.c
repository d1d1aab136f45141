#include "tally.h"

#include <access/table.h>
#include <access/tableam.h>
#include <catalog/namespace.h>
#include <catalog/pg_extension.h>
#include <common/hashfn.h>
#include <executor/spi.h>
#include <mb/pg_wchar.h>
#include <miscadmin.h>
#include <storage/lmgr.h>
#include <storage/proc.h>
#include <storage/procarray.h>
#include <utils/acl.h>
#include <utils/builtins.h>
#include <utils/guc.h>
#include <utils/lsyscache.h>
#include <utils/memutils.h>
#include <utils/rls.h>
#include <utils/snapmgr.h>
#include <utils/varlena.h>

#include "catalogs.h"
#include "clock.h"
#include "ledgers.h"

List* split_names(const char* names) {
  List* split = NIL;
  if (!SplitIdentifierString(pstrdup(names), ',', &split))
    ereport(ERROR, errcode(ERRCODE_INVALID_NAME), errmsg("\"%s\" is no list of names", names));
  return split;
}

/* Fixes the settings that a value's text depends on. Returns the level for AtEOXact_GUC. */
static int use_plain_text(void) {
  static const char* const kSettings[][2] = {
      {"DateStyle", "ISO"},          {"IntervalStyle", "postgres"},   {"TimeZone", "GMT"},
      {"extra_float_digits", "3"},   {"bytea_output", "hex"},         {"lc_monetary", "C"},
      {"search_path", "pg_catalog"}, {"quote_all_identifiers", "off"}};
  const int level = NewGUCNestLevel();
  for (size_t i = 0; i < lengthof(kSettings); ++i)
    set_config_option(kSettings[i][0], kSettings[i][1], PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE,
                      true, 0, false);
  return level;
}

/* Takes the rows of one table, from a scan or from a query. */
typedef struct {
  DestReceiver receiver;
  Tally* tally;
  const List* names;
  struct Column {
    int number; /* not above 0 if the table lacks it */
    FmgrInfo output;
  }* columns;
  Oid to_utf8;
  MemoryContext table_memory, row_memory;
} Adder;

static void begin_rows(DestReceiver* receiver, int unused, TupleDesc shape) {
  Adder* adder = (Adder*)receiver;
  const List* names = adder->names;
  if (!names) return;
  adder->to_utf8 = FindDefaultConversionProc(GetDatabaseEncoding(), PG_UTF8);
  adder->columns =
      MemoryContextAlloc(adder->table_memory, list_length(names) * sizeof(struct Column));
  for (int i = 0; i < list_length(names); ++i) {
    struct Column* column = &adder->columns[i];
    column->number = SPI_fnumber(shape, list_nth(names, i));
    if (column->number <= 0) continue;
    Oid output = InvalidOid; /* only a superuser can write such a function */
    getTypeOutputInfo(SPI_gettypeid(shape, column->number), &output, &(bool){false});
    fmgr_info_cxt(output, &column->output, adder->table_memory);
  }
}

/* A text that has no form in UTF-8 is hashed as it is. */
static uint64 hash_text(char* text, Oid to_utf8) {
  unsigned char* bytes = (unsigned char*)text;
  const size_t length = strlen(text);
  if (OidIsValid(to_utf8)) {
    const size_t room = Min(length * MAX_CONVERSION_GROWTH + 1, MaxAllocSize);
    unsigned char* converted = palloc(room);
    if (pg_do_encoding_conversion_buf(to_utf8, GetDatabaseEncoding(), PG_UTF8, bytes, (int)length,
                                      converted, (int)room, true) == (int)length)
      bytes = converted;
  }
  return hash_bytes_extended(bytes, (int)strlen((char*)bytes), 0);
}

static bool add_row(TupleTableSlot* row, DestReceiver* receiver) {
  const Adder* adder = (Adder*)receiver;
  const List* names = adder->names;
  ++adder->tally->rows;
  if (!names) return true;
  MemoryContext outer = MemoryContextSwitchTo(adder->row_memory);
  const size_t size = list_length(names) * sizeof(uint64);
  uint64* hashes = palloc0(size);
  for (int i = 0; i < list_length(names); ++i) {
    struct Column* column = &adder->columns[i];
    bool is_null = true;
    const Datum value = column->number > 0 ? slot_getattr(row, column->number, &is_null) : 0;
    if (!is_null) hashes[i] = hash_text(OutputFunctionCall(&column->output, value), adder->to_utf8);
  }
  const uint64 hash = hash_bytes_extended((unsigned char*)hashes, (int)size, 0);
  adder->tally->checksum = (int64)((adder->tally->checksum + hash) & PG_INT64_MAX);
  MemoryContextSwitchTo(outer);
  MemoryContextReset(adder->row_memory);
  return true;
}

static void scan_rows(Relation table, Snapshot snapshot, DestReceiver* receiver) {
  begin_rows(receiver, CMD_SELECT, RelationGetDescr(table));
  TupleTableSlot* row = table_slot_create(table, NULL);
  TableScanDesc scan = table_beginscan(table, snapshot, 0, NULL);
  while (table_scan_getnextslot(scan, ForwardScanDirection, row)) {
    CHECK_FOR_INTERRUPTS();
    add_row(row, receiver);
  }
  ExecDropSingleTupleTableSlot(row);
  table_endscan(scan);
}

/* Those that row security shows. This runs the owner's policies with the caller's rights. */
static void query_rows(Relation table, Snapshot snapshot, DestReceiver* receiver) {
  const char* name = quote_qualified_identifier(get_namespace_name(RelationGetNamespace(table)),
                                                RelationGetRelationName(table));
  PushActiveSnapshot(snapshot);
  SPI_connect();
  SPI_execute_extended(psprintf("TABLE ONLY %s", name),
                       &(SPIExecuteOptions){.read_only = true, .dest = receiver});
  SPI_finish();
  PopActiveSnapshot();
}

static void tally_with(void (*read_rows)(Relation, Snapshot, DestReceiver*), Oid id,
                       const List* columns, Snapshot snapshot, Tally* tally) {
  Relation table =
      get_rel_relkind(id) == RELKIND_RELATION ? try_table_open(id, AccessShareLock) : NULL;
  if (!table) return;
  Adder adder = {.receiver = *None_Receiver, .tally = tally, .names = columns};
  adder.receiver.rStartup = begin_rows;
  adder.receiver.receiveSlot = add_row;
  adder.table_memory =
      AllocSetContextCreate(CurrentMemoryContext, "spanclock", ALLOCSET_DEFAULT_SIZES);
  adder.row_memory = AllocSetContextCreate(adder.table_memory, "spanclock", ALLOCSET_DEFAULT_SIZES);
  const int settings = use_plain_text();
  read_rows(table, snapshot, &adder.receiver);
  AtEOXact_GUC(false, settings);
  MemoryContextDelete(adder.table_memory);
  table_close(table, AccessShareLock);
}

void tally_rows(Oid id, const List* columns, Snapshot snapshot, Tally* tally) {
  tally_with(scan_rows, id, columns, snapshot, tally);
}

/* The ids of the processes that hold a reader's lock on the table. */
static List* readers_of(Oid table, const LockData* locks) {
  List* readers = NIL;
  for (const LockInstanceData* lock = locks->locks; lock < locks->locks + locks->nelements; ++lock)
    if (is_here(lock, LOCKTAG_RELATION) && lock->locktag.locktag_field2 == table &&
        (lock->holdMask & LOCKBIT_ON(AccessShareLock)))
      readers = lappend_int(readers, lock->pid);
  return readers;
}

/* pg_dump's first session reads pg_extension and locks each table that the dump will have. It keeps
 * those locks to the end. In a parallel dump, this is another session of the same login. */
static bool is_being_dumped(Oid table) {
  const LockData* locks = GetLockStatusData();
  const List* readers =
      list_intersection_int(readers_of(table, locks), readers_of(ExtensionRelationId, locks));
  pfree(locks->locks);
  for (int i = 0; i < list_length(readers); ++i) {
    const PGPROC* reader = BackendPidGetProc(list_nth_int(readers, i));
    if (reader && reader->roleId == MyProc->roleId) return true;
  }
  return false;
}

/* Any role can learn a table's size from the statistics, but the checksum tells of its values. So
 * that covers only the rows which the role may read. No policy is run that its dump wouldn't run.
 */
static Tally tally_for_caller(Oid table, const List* columns) {
  const bool may_select = pg_class_aclcheck(table, GetUserId(), ACL_SELECT) == ACLCHECK_OK;
  const bool has_policies = check_enable_rls(table, InvalidOid, true) == RLS_ENABLED;
  Tally all = {0};
  tally_rows(table, may_select && !has_policies ? columns : NIL, GetActiveSnapshot(), &all);
  if (columns && may_select && has_policies && row_security && is_being_dumped(table)) {
    Tally shown = {0};
    tally_with(query_rows, table, columns, GetActiveSnapshot(), &shown);
    all.checksum = shown.checksum;
  }
  return all;
}

/* NULL for a table that is locked, and that the dump leaves out. */
PG_FUNCTION_INFO_V1(sql_tally);
Datum sql_tally(PG_FUNCTION_ARGS) {
  const Oid table = PG_GETARG_OID(0);
  Tally tally = {0};
  if (get_rel_relkind(table) == RELKIND_RELATION && is_in_ledger(table) &&
      get_rel_persistence(table) != RELPERSISTENCE_TEMP) {
    /* A deadlock among the sessions of a parallel dump would go unnoticed. */
    if (!ConditionalLockRelationOid(table, AccessShareLock)) {
      if (!is_being_dumped(table)) PG_RETURN_NULL();
      ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
              errmsg("\"%s\" is locked, so this dump can't count its rows", get_rel_name(table)),
              errhint("Dump again."));
    }
    if (get_rel_relkind(table) == RELKIND_RELATION) /* it may have been dropped before the lock */
      tally = tally_for_caller(table, split_names(text_to_cstring(PG_GETARG_TEXT_PP(1))));
    UnlockRelationOid(table, AccessShareLock);
  }
  return result_row(fcinfo, (Datum[]){Int64GetDatum(tally.rows), Int64GetDatum(tally.checksum)});
}
