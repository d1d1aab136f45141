#include "attach.h"

#include <catalog/namespace.h>
#include <catalog/partition.h>
#include <miscadmin.h>
#include <storage/lmgr.h>
#include <utils/acl.h>

#include "catalogs.h"
#include "ledgers.h"

/* The first wait holds up nobody, so writers don't queue behind a dump or a long report. */
void lock_out_readers(Oid parent) {
  LOCKTAG tag;
  SET_LOCKTAG_RELATION(tag, MyDatabaseId, parent);
  WaitForLockers(tag, AccessExclusiveLock, false);
  LockRelationOid(parent, AccessExclusiveLock);
}

/* Those at the other end of its foreign keys, in either direction. */
static List* linked_tables(Oid table) {
  const List* triggers = catalog_rows(TriggerRelationId, TriggerRelidNameIndexId, NULL,
                                      Anum_pg_trigger_tgrelid, table, 0, 0);
  List* linked = NIL;
  for (int i = 0; i < list_length(triggers); ++i) {
    const FormData_pg_trigger* trigger = ROW_AT(Form_pg_trigger, triggers, i);
    if (trigger->tgisinternal && OidIsValid(trigger->tgconstrrelid))
      linked = list_append_unique_oid(linked, trigger->tgconstrrelid);
  }
  return linked;
}

/* In the mode that ATTACH will want. It outlasts a short transaction, and stays in no queue. */
static bool try_to_lock(Oid table) {
  static const int kTries = 50;
  for (int i = 0; i < kTries; ++i) {
    if (ConditionalLockRelationOid(table, ShareRowExclusiveLock)) return true;
    CHECK_FOR_INTERRUPTS();
    pg_usleep(1000);
  }
  return false;
}

void before_attaching(const RangeVar* name) {
  const Oid parent = RangeVarGetRelid(name, NoLock, true);
  if (!is_in_ledger(parent) || !pg_class_ownercheck(parent, GetUserId())) return;
  const List* linked = linked_tables(parent);
  if (!linked && !OidIsValid(get_default_partition_oid(parent))) return;
  lock_out_readers(parent);
  int taken = 0;
  while (taken < list_length(linked) && try_to_lock(list_nth_oid(linked, taken))) ++taken;
  if (taken == list_length(linked)) return;
  /* That table's writers may be waiting for the ledger, so take the two in their order. */
  UnlockRelationOid(parent, AccessExclusiveLock);
  for (; taken < list_length(linked); ++taken)
    LockRelationOid(list_nth_oid(linked, taken), ShareRowExclusiveLock);
  lock_out_readers(parent);
}
