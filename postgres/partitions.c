#include "partitions.h"

#include <catalog/namespace.h>
#include <catalog/partition.h>
#include <commands/tablecmds.h>
#include <storage/lmgr.h>
#include <storage/proc.h>
#include <utils/guc.h>
#include <utils/lsyscache.h>

#include "ledgers.h"

/* Writers queue behind the wait. */
enum { kLongestWaitMs = 500 };

/* The command already holds other locks, so it can be part of a deadlock. It gives up before a
 * session that waits behind it looks for one, and is ended for it. */
static int longest_wait_ms(void) {
  const int most = Min(kLongestWaitMs, Max(DeadlockTimeout / 2, 1));
  return LockTimeout > 0 ? Min(LockTimeout, most) : most;
}

static void explain_wait(void* name) {
  errcontext("waiting for other transactions that use \"%s\", which is in a ledger", (char*)name);
  if (geterrcode() == ERRCODE_LOCK_NOT_AVAILABLE || geterrcode() == ERRCODE_T_R_DEADLOCK_DETECTED)
    errhint("Repeat the transaction. To wait for longer, begin it by a LOCK of that table.");
}

void lock_out_readers(Oid parent) {
  ErrorContextCallback context = {error_context_stack, explain_wait, get_rel_name(parent)};
  const int level = NewGUCNestLevel();
  set_config_option("lock_timeout", psprintf("%d", longest_wait_ms()), PGC_USERSET, PGC_S_SESSION,
                    GUC_ACTION_SAVE, true, 0, false);
  error_context_stack = &context;
  LockRelationOid(parent, AccessExclusiveLock);
  error_context_stack = context.previous;
  AtEOXact_GUC(true, level);
}

void lock_before_attach(AlterTableStmt* command) {
  /* These two check the user's rights, and take the locks that the command would. */
  const Oid parent = AlterTableLookupRelation(command, AlterTableGetLockLevel(command->cmds));
  if (!OidIsValid(get_default_partition_oid(parent)) || !is_in_ledger(parent)) return;
  const PartitionCmd* attach = (PartitionCmd*)linitial_node(AlterTableCmd, command->cmds)->def;
  RangeVarGetRelidExtended(attach->name, AccessExclusiveLock, 0, RangeVarCallbackOwnsRelation,
                           NULL);
  lock_out_readers(parent);
  lock_out_readers(get_default_partition_oid(parent));
}
