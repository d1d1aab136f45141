#include "restore.h"

#include <access/xact.h>
#include <access/xlog.h>
#include <catalog/pg_subscription.h>
#include <miscadmin.h>
#include <storage/lmgr.h>
#include <utils/snapmgr.h>

#include "catalogs.h"
#include "closer.h"
#include "gaps.h"
#include "instance.h"
#include "manifest.h"
#include "marks.h"
#include "numbers.h"
#include "origin.h"
#include "proposals.h"
#include "publisher.h"
#include "rows.h"
#include "subscriptions.h"
#include "tables.h"
#include "timeline.h"

/* use_scope is a use, so a scope that was committed before the first use came from a dump. */
static bool has_restored_scope(void) {
  const List* rows =
      catalog_rows(lock_table(kTimescale, NoLock), InvalidOid, SnapshotSelf, 0, 0, 0, 0);
  return rows && !TransactionIdIsCurrentTransactionId(
                     HeapTupleHeaderGetXmin(((HeapTuple)linitial(rows))->t_data));
}

int64 start_of_unwritten_gap(void) {
  if (peek_marks().closed_ns != kNeverUsed || has_noted_subscription() || has_manifest())
    return PG_INT64_MAX;
  const int64 last_ns = highest_stamp();
  if (last_ns > 0 && has_triggered_rows()) return kNeverUsed;
  /* The gap over an old past is reopened by itself, so it stands in for no other. */
  return !has_open_gap(false) && (last_ns > 0 || has_restored_scope()) ? last_ns : PG_INT64_MAX;
}

bool owes_old_past_gap(void) {
  /* A subscription brings stamps and a scope too, so there only the restore's note tells. */
  return peek_marks().closed_ns == kNeverUsed && lacks_word_on_old_past() &&
         (has_restored_stamps() ||
          (!has_noted_subscription() && (highest_number() > 0 || has_restored_scope())));
}

static void add_unwritten_gaps(void) {
  const int64 after_ns = start_of_unwritten_gap();
  if (after_ns != PG_INT64_MAX) add_open_gap(after_ns, true);
  if (!owes_old_past_gap()) return;
  add_open_gap(kOldPast, true);
  ereport(WARNING,
          errmsg("this database refuses past times, because its dump may have a past from "
                 "versions 1 to 3 of the extension"),
          errhint("If no commit or gap is missing, CALL spanclock.reopen_old_past()."));
}

/* A dump with a manifest brings its own gaps. */
bool follows_dropped_extension(void) { return !has_manifest() && was_extension_dropped(); }

void note_use(void) {
  if (RecoveryInProgress() || peek_marks().closed_ns != kNeverUsed) return;
  LOCKTAG marks;
  SET_LOCKTAG_RELATION(marks, MyDatabaseId, lock_table(kMarks, NoLock));
  const bool is_restoring = LockHeldByMe(&marks, RowShareLock);
  const Oid id = lock_table(kMarks, ExclusiveLock);
  if (peek_marks().closed_ns == kNeverUsed) {
    require_stamps(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE);
    const int64 highest = highest_number();
    /* Its rows would show only later, under snapshots that others could take from now on. */
    if (is_restoring && highest > 0)
      ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
              errmsg("commit the restored rows before using the clock"));
    if (owes_waived_gap()) set_origin(offsetof(Origin, system), 0); /* as after pg_upgrade */
    const int64 restored_ns = restored_up_to(SnapshotSelf);
    if (restored_ns == kPartlyRestored) add_open_gap(kNeverUsed, true);
    if (noted_use_ns() <= 0 && follows_dropped_extension()) add_open_discard();
    add_unwritten_gaps();
    number_on_from(highest);
    /* A promotion's gap begins at the closed time. */
    keep_stamps_above(restored_ns > 0 && is_on_new_timeline() ? restored_ns : kNeverUsed + 1);
  }
  UnlockRelationOid(id, ExclusiveLock);
}

/* An operator compares the publisher's gaps before reopening, and would not see this one. */
static void add_publishers_unwritten_gap(bool has_new_connection) {
  const char* doubt = doubt_about_new_publishers_gaps(has_new_connection);
  if (!doubt) return;
  add_open_gap(kNeverUsed, false);
  ereport(WARNING,
          errmsg("the publisher may have yet to add a gap, so this database will refuse the times "
                 "before its takeover"),
          errdetail("%s", doubt),
          errhint("Before reopening, delete the row that this adds to spanclock.gaps, and no "
                  "other. Then update the publisher's extension, SELECT spanclock.now() there, and "
                  "copy all of its gaps."));
}

void note_new_subscription(bool prepares, bool has_new_connection) {
  if (prepares)
    ereport(
        ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
        errmsg("a transaction that makes or alters a subscription of a subscriber to "
               "spanclock.commits can't be prepared"),
        errdetail("The database gives up its past snapshots, and a rollback would not undo that."));
  if (peek_marks().closed_ns == kNeverUsed) compare_ledgers_now();
  lock_object(SubscriptionRelationId, InvalidOid, ShareLock);
  add_unwritten_gaps();
  note_subscription();
  ensure_closer();
  /* The original sends what a seeding dump lacks, and the takeover's gap covers the whole past.
   * A database in use may have been restored after a loss, and lack those commits for good. */
  if (peek_marks().closed_ns == kNeverUsed) delete_dumps_gap();
  add_publishers_unwritten_gap(has_new_connection);
}

void note_ended_subscription(void) {
  if (txn_base() < 0) add_open_gap(PG_INT64_MIN, false);
}

/* For discard_snapshots. No time is closed until this transaction has ended, so a snapshot flushes
 * its commit. */
PG_FUNCTION_INFO_V1(sql_hold_snapshots);
Datum sql_hold_snapshots(PG_FUNCTION_ARGS) {
  if (restores_by_subscription()) compare_ledgers_now();
  announce_floor(0);
  PG_RETURN_VOID();
}

/* For a new subscriber (publisher.h): whether it would refuse more than spanclock.gaps shows. A
 * restore is checked only at its first use. */
PG_FUNCTION_INFO_V1(sql_owes_gap);
Datum sql_owes_gap(PG_FUNCTION_ARGS) {
  PG_RETURN_BOOL(RecoveryInProgress() || has_noted_subscription() || is_on_new_timeline() ||
                 (peek_marks().closed_ns == kNeverUsed &&
                  (has_manifest() || owes_old_past_gap() || was_extension_dropped())));
}
