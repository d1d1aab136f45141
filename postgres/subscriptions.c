#include "subscriptions.h"

#include <catalog/pg_subscription.h>
#include <catalog/pg_subscription_rel.h>
#include <miscadmin.h>
#include <storage/bufmgr.h>
#include <utils/inval.h>

#include "catalogs.h"
#include "ledgers.h"
#include "marks.h"
#include "numbers.h"
#include "origin.h"
#include "tables.h"

/* Whether this transaction has dropped one while the database may have subscribed to the stamps. */
static bool has_unsubscribed;

/* Whether a subscription to these tables could bring a publisher's numbers past the guards.
 * pg_upgrade and pg_dump keep a subscription, but not its list of tables. */
static bool could_bring_numbers(const List* tables) {
  for (int i = 0; i < list_length(tables); ++i)
    if (is_unguarded(ROW_AT(Form_pg_subscription_rel, tables, i)->srrelid)) return true;
  return !tables;
}

/* The caller says whether a subscription counts that could bring numbers, but doesn't list the
 * stamps. CREATE DATABASE copies its template's list of subscribed tables, but not the
 * subscriptions. One snapshot serves throughout, as a refresh may commit meanwhile. */
static bool has_subscription_to_stamps(bool (*counts_without_stamps)(void)) {
  const Oid commits = lock_table(kCommits, NoLock);
  AcceptInvalidationMessages();
  Snapshot now = RegisterSnapshot(GetCatalogSnapshot(SubscriptionRelRelationId));
  const List* own = catalog_rows(SubscriptionRelationId, InvalidOid, now,
                                 Anum_pg_subscription_subdbid, MyDatabaseId, 0, 0);
  bool subscribes = false;
  for (int i = 0; !subscribes && i < list_length(own); ++i) {
    const Oid id = ROW_AT(Form_pg_subscription, own, i)->oid;
    subscribes = catalog_rows(SubscriptionRelRelationId, SubscriptionRelSrrelidSrsubidIndexId, now,
                              Anum_pg_subscription_rel_srrelid, commits,
                              Anum_pg_subscription_rel_srsubid, id) ||
                 (could_bring_numbers(catalog_rows(SubscriptionRelRelationId, InvalidOid, now,
                                                   Anum_pg_subscription_rel_srsubid, id, 0, 0)) &&
                  counts_without_stamps());
  }
  UnregisterSnapshot(now);
  return subscribes;
}

bool has_noted_subscription(void) { return read_origin().subscribed; }

bool subscribes_to_stamps(void) { return has_subscription_to_stamps(has_noted_subscription); }

/* Before version 3 nothing is noted, and a dump leaves the note behind. A restored database is a
 * new one, so all that matters there is whether a publisher's rows could get in. */
static bool is_exposed_to_publisher(void) {
  return has_noted_subscription() || txn_base() < 0 || has_unguarded_table();
}

bool may_subscribe_to_stamps(void) { return has_subscription_to_stamps(is_exposed_to_publisher); }

void note_subscription(void) {
  if (!read_origin().subscribed) set_origin(offsetof(Origin, subscribed), 1);
}

/* The marks outlast a rollback, so they must not follow a DROP SUBSCRIPTION before its commit. */
static bool is_still_subscriber(void) { return has_unsubscribed || subscribes_to_stamps(); }

bool may_lack_published_commits(void) { return read_origin().subscribed || subscribes_to_stamps(); }

bool restores_by_subscription(void) {
  return peek_marks().closed_ns == kNeverUsed && is_still_subscriber();
}

bool has_taken_over(void) {
  if (!read_origin().subscribed || is_still_subscriber()) return false;
  /* A new subscription's note shows before its commit does. */
  await_object(SubscriptionRelationId, InvalidOid, RowExclusiveLock);
  return !subscribes_to_stamps();
}

void set_takeover_tentative(bool is_tentative) { has_unsubscribed = is_tentative; }

void require_committed_takeover(const char* procedure) {
  if (has_unsubscribed)
    ereport(
        ERROR, errcode(ERRCODE_INVALID_TRANSACTION_STATE),
        errmsg("spanclock.%s can't follow DROP SUBSCRIPTION in the same transaction", procedure));
}
