#include "publisher.h"

#include <access/xact.h>
#include <catalog/pg_subscription.h>
#include <catalog/pg_subscription_rel.h>
#include <catalog/pg_type.h>
#include <executor/tuptable.h>
#include <fmgr.h>
#include <replication/walreceiver.h>
#include <utils/snapmgr.h>

#include "catalogs.h"
#include "tables.h"

/* Such a connection has an empty search_path, so the query runs no user's code. */
static bool holds_at_publisher(const Subscription* subscription, const char* condition) {
  const char* query = psprintf(
      "SELECT oid FROM pg_database, pg_control_system() WHERE datname = current_database() AND %s",
      condition);
  load_file("libpqwalreceiver", false);
  WalReceiverConn* publisher =
      walrcv_connect(subscription->conninfo, true, subscription->name, &(char*){NULL});
  if (!publisher) return false;
  volatile bool holds = false;
  PG_TRY();
  {
    WalRcvExecResult* result = walrcv_exec(publisher, query, 1, (Oid[]){OIDOID});
    holds = result->status == WALRCV_OK_TUPLES && result->tuplestore &&
            tuplestore_tuple_count(result->tuplestore) > 0;
    walrcv_clear_result(result);
  }
  PG_FINALLY();
  {
    walrcv_disconnect(publisher);
  }
  PG_END_TRY();
  return holds;
}

/* A command that lists a table has just reached its publisher. Others must work while that is down.
 */
static bool holds_at_a_new_publisher(const char* condition) {
  CommandCounterIncrement(); /* so that the caches have a new subscription */
  const List* listed =
      catalog_rows(SubscriptionRelRelationId, InvalidOid, SnapshotSelf,
                   Anum_pg_subscription_rel_srrelid, lock_table(kCommits, NoLock), 0, 0);
  for (int i = 0; i < list_length(listed); ++i) {
    const TransactionId maker = HeapTupleHeaderGetXmin(((HeapTuple)list_nth(listed, i))->t_data);
    const Oid id = ROW_AT(Form_pg_subscription_rel, listed, i)->srsubid;
    if (TransactionIdIsCurrentTransactionId(maker) &&
        holds_at_publisher(GetSubscription(id, false), condition))
      return true;
  }
  return false;
}

bool has_just_subscribed_to(int64 database) {
  return holds_at_a_new_publisher(
      psprintf("(system_identifier # oid::bigint) = '" INT64_FORMAT "'", database));
}

bool new_publisher_owes_gap(void) {
  return holds_at_a_new_publisher("spanclock.is_on_new_timeline()");
}
