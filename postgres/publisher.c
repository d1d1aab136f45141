#include "publisher.h"

#include <access/xact.h>
#include <catalog/pg_subscription.h>
#include <catalog/pg_subscription_rel.h>
#include <catalog/pg_type.h>
#include <executor/tuptable.h>
#include <fmgr.h>
#include <miscadmin.h>
#include <replication/walreceiver.h>
#include <utils/snapmgr.h>
#include <utils/timeout.h>

#include "catalogs.h"
#include "tables.h"

/* The publisher may be silent, or waiting for a lock of this transaction, or of one that is asking
 * this database. No server would see those deadlocks, and no timeout applies during a commit. */
static const int kPatienceMs = 5000;
static volatile sig_atomic_t is_overdue;

static void interrupt_question(void) { is_overdue = QueryCancelPending = InterruptPending = true; }

static const char* failure_to_ask(const char* error) {
  return psprintf("It could not be asked: %s", error ? error : "it gave no answer within 5 s");
}

/* NULL if the query gives a row. Otherwise `denial` if it gives none, or else the error. */
static const char* run_query(const Subscription* subscription, const char* query,
                             const char* denial) {
  char* error = NULL;
  WalReceiverConn* publisher =
      walrcv_connect(subscription->conninfo, true, subscription->name, &error);
  if (!publisher) return failure_to_ask(error);
  const char* volatile doubt = denial;
  PG_TRY();
  {
    WalRcvExecResult* result = walrcv_exec(publisher, query, 1, (Oid[]){OIDOID});
    if (result->status != WALRCV_OK_TUPLES)
      doubt = failure_to_ask(result->err);
    else if (result->tuplestore && tuplestore_tuple_count(result->tuplestore) > 0)
      doubt = NULL;
    walrcv_clear_result(result);
  }
  PG_FINALLY();
  {
    walrcv_disconnect(publisher);
  }
  PG_END_TRY();
  return doubt;
}

/* NULL only if the publisher says in time that the condition holds. Such a connection has an empty
 * search_path, so the query runs no user's code. */
static const char* ask(const Subscription* subscription, const char* condition,
                       const char* denial) {
  static TimeoutId timer;
  if (timer < USER_TIMEOUT) timer = RegisterTimeout(USER_TIMEOUT, interrupt_question);
  const char* query = psprintf(
      "SELECT oid FROM pg_database, pg_control_system() WHERE datname = current_database() AND %s",
      condition);
  load_file("libpqwalreceiver", false);
  MemoryContext outer = CurrentMemoryContext;
  const char* volatile doubt = failure_to_ask(NULL);
  is_overdue = false;
  enable_timeout_after(timer, kPatienceMs);
  PG_TRY();
  {
    doubt = run_query(subscription, query, denial);
  }
  PG_CATCH();
  {
    /* The wait for a socket holds no lock or buffer, so this transaction can go on. */
    disable_timeout(timer, false);
    if (!is_overdue || geterrcode() != ERRCODE_QUERY_CANCELED) PG_RE_THROW();
    MemoryContextSwitchTo(outer);
    FlushErrorState();
  }
  PG_END_TRY();
  disable_timeout(timer, false);
  if (is_overdue) QueryCancelPending = false;
  return doubt;
}

static bool is_own_work(HeapTuple row) {
  return TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetXmin(row->t_data));
}

/* The subscriptions in which this transaction has listed the stamps, and so has just reached the
 * publisher. Other commands must work while that is down, unless they name a new one. */
static List* new_subscriptions(bool has_new_connection) {
  CommandCounterIncrement(); /* so that the caches have a new subscription */
  const List* listed =
      catalog_rows(SubscriptionRelRelationId, InvalidOid, SnapshotSelf,
                   Anum_pg_subscription_rel_srrelid, lock_table(kCommits, NoLock), 0, 0);
  List* subscriptions = NIL;
  for (int i = 0; i < list_length(listed); ++i) {
    const Oid id = ROW_AT(Form_pg_subscription_rel, listed, i)->srsubid;
    /* A copy of a template has its list of tables, but not its subscriptions. */
    const List* rows = catalog_rows(SubscriptionRelationId, SubscriptionObjectIndexId, SnapshotSelf,
                                    Anum_pg_subscription_oid, id, 0, 0);
    if (rows &&
        (is_own_work(list_nth(listed, i)) || (has_new_connection && is_own_work(linitial(rows)))))
      subscriptions = lappend(subscriptions, GetSubscription(id, false));
  }
  return subscriptions;
}

bool has_just_subscribed_to(int64 database) {
  const char* condition =
      psprintf("(system_identifier # oid::bigint) = '" INT64_FORMAT "'", database);
  const List* subscriptions = new_subscriptions(false);
  for (int i = 0; i < list_length(subscriptions); ++i)
    if (!ask(list_nth(subscriptions, i), condition, "It is another database.")) return true;
  return false;
}

/* A publisher below version 5 lacks the function, and may lack the gap over its old past. */
const char* doubt_about_new_publishers_gaps(bool has_new_connection) {
  const List* subscriptions = new_subscriptions(has_new_connection);
  const char* doubt = NULL;
  for (int i = 0; !doubt && i < list_length(subscriptions); ++i)
    doubt = ask(list_nth(subscriptions, i), "NOT spanclock.owes_gap()",
                "It is a subscriber itself, or has not used the clock since it was restarted, "
                "promoted, copied or restored.");
  return doubt;
}
