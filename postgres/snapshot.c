/* Makes the commits stamped at or below a time T final.
 *
 * It waits until T is past, and then for the transactions that hold the committers' lock. Any other
 * transaction has ended, or will take the lock later. It reads the clock after that, and so gets a
 * stamp above T.
 *
 * The lock is an ordinary one on a table. So PostgreSQL hands it to a prepared transaction, gives
 * it back after a crash, and applies lock_timeout, cancels and deadlock detection to the wait. A
 * reader only asks who holds it, and so never delays a commit. */

#include <postgres.h>

#include <access/xact.h>
#include <access/xlog.h>
#include <fmgr.h>
#include <miscadmin.h>
#include <storage/lmgr.h>

#include "clock.h"
#include "commit.h"

static void require_final_view(void) {
  if (RecoveryInProgress())
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("spanclock.read_at can't be called on a standby"),
            errdetail("A standby doesn't know which commits are under way."));
  if (IsolationUsesXactSnapshot())
    ereport(ERROR, errcode(ERRCODE_INVALID_TRANSACTION_STATE),
            errmsg("spanclock.read_at needs a READ COMMITTED transaction"),
            errdetail("This transaction would not see the commits that the call waits for."),
            errhint("Call it before this transaction begins."));
  if (has_proposed())
    ereport(ERROR, errcode(ERRCODE_INVALID_TRANSACTION_STATE),
            errmsg("spanclock.read_at can't follow spanclock.propose in the same transaction"));
}

PG_FUNCTION_INFO_V1(sql_read_at);
Datum sql_read_at(PG_FUNCTION_ARGS) {
  require_final_view();
  const Oid table = lock_timescale(AccessShareLock);
  const int64 at_ns = PG_ARGISNULL(0) ? read_clock().latest_ns : PG_GETARG_INT64(0);
  wait_past(at_ns, false);
  LOCKTAG committers;
  SET_LOCKTAG_RELATION(committers, MyDatabaseId, table);
  WaitForLockers(committers, ShareLock, false);
  return result_row(fcinfo, (Datum[]){Int64GetDatum(at_ns)});
}
