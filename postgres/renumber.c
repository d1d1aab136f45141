#include "renumber.h"

#include <access/heapam.h>
#include <access/htup_details.h>
#include <access/rewriteheap.h>
#include <access/table.h>
#include <access/tableam.h>
#include <access/xact.h>
#include <commands/cluster.h>
#include <miscadmin.h>
#include <storage/bufmgr.h>
#include <storage/lmgr.h>
#include <storage/predicate.h>
#include <storage/procarray.h>
#include <utils/lsyscache.h>
#include <utils/rel.h>
#include <utils/snapmgr.h>

bool is_dead(HeapTuple row, Buffer buffer, TransactionId horizon) {
  LockBuffer(buffer, BUFFER_LOCK_SHARE);
  const bool dead = HeapTupleSatisfiesVacuum(row, horizon, buffer) == HEAPTUPLE_DEAD;
  LockBuffer(buffer, BUFFER_LOCK_UNLOCK);
  return dead;
}

/* A copy, or NULL if no transaction can see it. It is not linked to the row's other versions: a
 * ledger has no updates that would follow the link, and the rewrite would hold each old version in
 * memory until it met the next. */
static HeapTuple lone_version(HeapTuple row, Buffer buffer, TransactionId horizon) {
  if (is_dead(row, buffer, horizon)) return NULL;
  HeapTuple copy = heap_copytuple(row);
  copy->t_data->t_ctid = copy->t_self;
  copy->t_data->t_infomask &= ~HEAP_UPDATED;
  return copy;
}

static void copy_versions(Relation from, Relation to, int64 txn) {
  TupleDesc columns = RelationGetDescr(from);
  const int number = get_attnum(RelationGetRelid(from), "txn") - 1;
  Datum* values = palloc(columns->natts * sizeof(Datum));
  bool* nulls = palloc(columns->natts * sizeof(bool));
  const TransactionId horizon = GetOldestNonRemovableTransactionId(from);
  RewriteState rewrite =
      begin_heap_rewrite(from, to, horizon, from->rd_rel->relfrozenxid, from->rd_rel->relminmxid);
  TableScanDesc scan = table_beginscan(from, SnapshotAny, 0, NULL);
  for (HeapTuple row = NULL; (row = heap_getnext(scan, ForwardScanDirection));) {
    CHECK_FOR_INTERRUPTS();
    HeapTuple old = lone_version(row, ((HeapScanDesc)scan)->rs_cbuf, horizon);
    if (!old) continue;
    /* By its values, because the new file won't know the defaults of columns that came later. */
    heap_deform_tuple(old, columns, values, nulls);
    for (int i = 0; i < columns->natts; ++i) nulls[i] |= TupleDescAttr(columns, i)->attisdropped;
    if (DatumGetInt64(values[number]) > 0) values[number] = Int64GetDatum(txn);
    HeapTuple fresh = heap_form_tuple(RelationGetDescr(to), values, nulls);
    rewrite_heap_tuple(rewrite, old, fresh);
    heap_freetuple(fresh);
    heap_freetuple(old);
  }
  table_endscan(scan);
  end_heap_rewrite(rewrite);
}

void renumber_versions(Oid id, int64 txn) {
  Relation table = table_open(id, AccessExclusiveLock);
  const FormData_pg_class old = *table->rd_rel;
  /* Or a vacuum could take the long values of a version that is being copied. */
  if (OidIsValid(old.reltoastrelid)) LockRelationOid(old.reltoastrelid, AccessExclusiveLock);
  TransferPredicateLocksToHeapRelation(table);
  const Oid fresh =
      make_new_heap(id, old.reltablespace, old.relam, old.relpersistence, AccessExclusiveLock);
  Relation copy = table_open(fresh, AccessExclusiveLock);
  /* Long values keep their ids, so that a row's versions go on sharing them. */
  const bool keeps_ids = OidIsValid(old.reltoastrelid) && OidIsValid(copy->rd_rel->reltoastrelid);
  if (keeps_ids) copy->rd_toastoid = old.reltoastrelid;
  copy_versions(table, copy, txn);
  copy->rd_toastoid = InvalidOid;
  table_close(copy, NoLock);
  table_close(table, NoLock);
  finish_heap_swap(id, fresh, false, keeps_ids, false, true, old.relfrozenxid, old.relminmxid,
                   old.relpersistence);
  CommandCounterIncrement();
}
