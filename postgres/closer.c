#include "closer.h"

#include <access/xact.h>
#include <catalog/pg_database.h>
#include <miscadmin.h>
#include <portability/instr_time.h>
#include <postmaster/bgworker.h>
#include <postmaster/interrupt.h>
#include <storage/latch.h>
#include <utils/builtins.h>
#include <utils/memutils.h>
#include <utils/timestamp.h>
#include <utils/wait_event.h>

#include "catalogs.h"
#include "runs.h"

static const long kRoundMs = 1000;
/* Each visit forks a process, so with many databases a round takes longer instead. */
static const long kLeastPauseMs = 100;

/* The closer holds this lock for as long as it runs. It belongs to no database. It is of the
 * users' method, since a process that ends outside a transaction releases only those. */
static LOCKTAG closers_lock(void) {
  LOCKTAG tag;
  SET_LOCKTAG_ADVISORY(tag, InvalidOid, 0, 0, kCloserLock);
  return tag;
}

static BackgroundWorker worker_for(const char* function, const char* name) {
  BackgroundWorker worker = {
      .bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION,
      .bgw_start_time = BgWorkerStart_RecoveryFinished,
      .bgw_restart_time = BGW_NEVER_RESTART,
      .bgw_library_name = "$libdir/spanclock"};
  strlcpy(worker.bgw_function_name, function, BGW_MAXLEN);
  strlcpy(worker.bgw_name, name, BGW_MAXLEN);
  return worker;
}

static void start_closer(void) {
  BackgroundWorker closer = worker_for("run_closer", "spanclock closer");
  RegisterDynamicBackgroundWorker(&closer, NULL);
}

void ensure_closer(void) {
  const LOCKTAG tag = closers_lock();
  if (LockAcquire(&tag, ExclusiveLock, false, true) == LOCKACQUIRE_NOT_AVAIL) return;
  LockRelease(&tag, ExclusiveLock, false);
  start_closer();
}

/* The system cache would fetch the row's toasted values, which takes a database. */
static bool exists(Oid database) {
  MemoryContext outer = CurrentMemoryContext;
  StartTransactionCommand();
  const bool is_there = catalog_rows(DatabaseRelationId, InvalidOid, NULL, Anum_pg_database_oid,
                                     database, 0, 0) != NIL;
  CommitTransactionCommand();
  MemoryContextSwitchTo(outer);
  return is_there;
}

/* A process can connect only once, and one that stayed would block DROP DATABASE. */
static void visit(Oid database, int64 round_ns) {
  BackgroundWorker visitor = worker_for("close_idle_time", "spanclock visitor");
  pg_lltoa(round_ns, visitor.bgw_extra);
  visitor.bgw_main_arg = ObjectIdGetDatum(database);
  visitor.bgw_notify_pid = MyProcPid;
  BackgroundWorkerHandle* handle = NULL;
  if (RegisterDynamicBackgroundWorker(&visitor, &handle)) WaitForBackgroundWorkerShutdown(handle);
}

static void pause_for(long duration_ms) {
  const TimestampTz end = TimestampTzPlusMilliseconds(GetCurrentTimestamp(), duration_ms);
  /* The latch is also set by the news of the last visitor's end. */
  for (long left_ms = duration_ms; left_ms > 0 && left_ms <= duration_ms && !ShutdownRequestPending;
       left_ms = TimestampDifferenceMilliseconds(GetCurrentTimestamp(), end)) {
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, left_ms, PG_WAIT_EXTENSION);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
  }
}

/* The time since the last call. A jump of the clocks looks like a long pause, so it has a limit. */
static int64 elapsed_ns(long most_ms) {
  static double last_ms;
  instr_time now;
  INSTR_TIME_SET_CURRENT(now);
  const double elapsed_ms = last_ms > 0 ? INSTR_TIME_GET_MILLISEC(now) - last_ms : 0;
  last_ms = INSTR_TIME_GET_MILLISEC(now);
  return (int64)(Min(elapsed_ms, (double)most_ms) * 1e6);
}

/* It ends when no database is left to visit. If it is told to end, it leaves a successor, which a
 * server that is stopping doesn't start. */
PGDLLEXPORT void run_closer(Datum unused) {
  pqsignal(SIGTERM, SignalHandlerForShutdownRequest);
  BackgroundWorkerUnblockSignals();
  BackgroundWorkerInitializeConnection(NULL, NULL, 0);
  const LOCKTAG tag = closers_lock();
  if (LockAcquire(&tag, ExclusiveLock, true, true) == LOCKACQUIRE_NOT_AVAIL) return;
  MemoryContext round =
      AllocSetContextCreate(TopMemoryContext, "spanclock", ALLOCSET_DEFAULT_SIZES);
  MemoryContextSwitchTo(round);
  for (const List* databases = NIL; (databases = noted_databases()); MemoryContextReset(round)) {
    const long pause_ms = Max(kRoundMs / list_length(databases), kLeastPauseMs);
    const int64 round_ns = elapsed_ns(2 * pause_ms * list_length(databases));
    for (int i = 0; i < list_length(databases); ++i) {
      const Oid database = list_nth_oid(databases, i);
      pause_for(pause_ms);
      if (ShutdownRequestPending) {
        LockRelease(&tag, ExclusiveLock, true);
        start_closer();
        return;
      }
      if (exists(database))
        visit(database, round_ns);
      else
        remove_note_of(database);
    }
  }
}
