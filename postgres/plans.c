#include "plans.h"

#include <catalog/pg_class.h>
#include <storage/proc.h>
#include <storage/procarray.h>
#include <storage/procsignal.h>
#include <storage/sinvaladt.h>
#include <utils/inval.h>
#include <utils/lsyscache.h>

enum { kMostChanged = 64 };

/* Since the last refresh. What kind each is can't be looked up as the news comes. */
static Oid changed[kMostChanged];
static int changed_count;
static bool is_list_whole; /* not at first: the session is older than the library */

void note_changed_table(Oid table) {
  for (int i = 0; i < changed_count; ++i)
    if (changed[i] == table) return;
  if (OidIsValid(table) && changed_count < kMostChanged)
    changed[changed_count++] = table;
  else
    is_list_whole = false;
}

/* A look-up may add to the list. */
static bool may_have_new_partitions(void) {
  for (int i = 0; is_list_whole && i < changed_count; ++i)
    if (get_rel_relkind(changed[i]) == RELKIND_PARTITIONED_TABLE) return true;
  return !is_list_whole;
}

/* It is the signal that PostgreSQL sends to a session that lags, which acts on it whenever it reads
 * from its client. A transaction that begins later looks for changes by itself. */
static void tell_open_transactions(void) {
  int count = 0;
  VirtualTransactionId* open = GetCurrentVirtualXIDs(InvalidTransactionId, false, false, 0, &count);
  for (int i = 0; i < count; ++i) {
    const PGPROC* session = BackendIdGetProc(open[i].backendId);
    const int pid = session ? session->pid : 0;
    if (pid != 0) SendProcSignal(pid, PROCSIG_CATCHUP_INTERRUPT, open[i].backendId);
  }
  pfree(open);
}

void refresh_plans(void) {
  AcceptInvalidationMessages();
  if (may_have_new_partitions()) {
    InvalidateSystemCaches();
    tell_open_transactions();
  }
  changed_count = 0;
  is_list_whole = true;
}
