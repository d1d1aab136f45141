#include "standbys.h"

#include <access/xact.h>
#include <miscadmin.h>
#include <postmaster/interrupt.h>
#include <replication/syncrep.h>
#include <storage/latch.h>
#include <utils/guc.h>
#include <utils/wait_event.h>

/* A session reads changed settings only between statements, but this one may outlast a change of
 * synchronous_standby_names, or be waiting for it. */
static void follow_settings(void) {
  if (!ConfigReloadPending || IsInParallelMode()) return;
  ConfigReloadPending = false;
  ProcessConfigFile(PGC_SIGHUP);
}

static bool standbys_have(XLogRecPtr position) {
  follow_settings();
  if (!SyncRepConfig) return true;
  SyncRepStandbyData* standbys = NULL;
  const int count = SyncRepGetCandidateStandbys(&standbys);
  int having = 0;
  for (int i = 0; i < count; ++i) having += standbys[i].flush >= position;
  pfree(standbys);
  return having >= SyncRepConfig->num_sync;
}

void await_standbys(XLogRecPtr position) {
  while (!standbys_have(position)) {
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, 1, WAIT_EVENT_SYNC_REP);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
  }
}
