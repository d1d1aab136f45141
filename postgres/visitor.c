/* The closer's visit to one database (closer.h). It is no use of the clock: it ends no restore, and
 * neither adds nor ends a gap. */

#include <postgres.h>

#include <access/xact.h>
#include <access/xlog.h>
#include <catalog/pg_database.h>
#include <miscadmin.h>
#include <postmaster/bgworker.h>
#include <storage/ipc.h>
#include <storage/lmgr.h>
#include <tcop/tcopprot.h>
#include <utils/backend_status.h>
#include <utils/guc.h>
#include <utils/timestamp.h>

#include "clock.h"
#include "gaps.h"
#include "in_place.h"
#include "instance.h"
#include "marks.h"
#include "restore.h"
#include "runs.h"
#include "subscriptions.h"
#include "tables.h"
#include "timeline.h"

static void release_locks(int status, Datum unused) { LockReleaseAll(DEFAULT_LOCKMETHOD, true); }

/* Takes the lock that connecting would wait for, and keeps it until no other process lists this one
 * as a session. So DROP DATABASE waits for the visit, and never has to end it. */
static bool try_lock_database(Oid database) {
  LOCKTAG tag;
  SET_LOCKTAG_OBJECT(tag, InvalidOid, DatabaseRelationId, database, 0);
  on_shmem_exit(release_locks, 0); /* these run last first, and connecting adds the others */
  return LockAcquire(&tag, RowExclusiveLock, true, true) != LOCKACQUIRE_NOT_AVAIL;
}

/* pg_rewind copies a running server's files through this function. The copy can't start without
 * the WAL that its source writes meanwhile, so an idle source must write none. */
static bool are_files_being_copied(void) {
  static const int kLongestPauseMs = 2000;
  for (int i = 1; i <= pgstat_fetch_stat_numbackends(); ++i) {
    const PgBackendStatus* session = pgstat_fetch_stat_beentry(i);
    if (strstr(session->st_activity_raw, "pg_read_binary_file") &&
        (session->st_state == STATE_RUNNING ||
         !TimestampDifferenceExceeds(session->st_state_start_timestamp, GetCurrentTimestamp(),
                                     kLongestPauseMs)))
      return true;
  }
  return false;
}

static void record_time(int64 round_ns) {
  if (is_on_new_timeline() || !try_clock(&(spanclock_span){0}) || are_files_being_copied()) return;
  if (peek_marks().closed_ns != kNeverUsed) {
    /* Only a commit that finds the closed time old ends an open gap. */
    if (!has_open_gap(true)) close_past_time(round_ns);
  } else if (subscribes_to_stamps() && (noted_use_ns() > 0 || !follows_dropped_extension())) {
    note_use_at(surely_past_ns()); /* closing time would shut out the publisher's rows */
  }
  XLogFlush(XactLastRecEnd);
}

PGDLLEXPORT void close_idle_time(Datum database) {
  pqsignal(SIGTERM, die);
  BackgroundWorkerUnblockSignals();
  if (!try_lock_database(DatumGetObjectId(database))) return;
  /* It gives way before anyone would look for a deadlock. */
  SetConfigOption("lock_timeout", "50ms", PGC_SUSET, PGC_S_OVERRIDE);
  BackgroundWorkerInitializeConnectionByOid(DatumGetObjectId(database), InvalidOid,
                                            BGWORKER_BYPASS_ALLOWCONN);
  /* Only a checkpoint frees WAL, and a server that has logged nothing important makes none. */
  if (GetXLogInsertRecPtr() < GetLastImportantRecPtr() + 2 * (XLogRecPtr)wal_segment_size)
    make_overwrites_unimportant();
  StartTransactionCommand();
  const Oid id = find_table(kMarks, NoLock);
  if (!OidIsValid(id))
    remove_note_of_dropped_extension();
  else if (ConditionalLockRelationOid(id, AccessShareLock))
    record_time(strtoll(MyBgworkerEntry->bgw_extra, NULL, 10));
  CommitTransactionCommand();
}
