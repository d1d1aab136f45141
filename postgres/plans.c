#include "plans.h"

#include <postgres.h>

#include <storage/proc.h>
#include <storage/procarray.h>
#include <storage/procsignal.h>
#include <storage/sinvaladt.h>
#include <utils/inval.h>

#include "tables.h"

/* What changes_heard_of() gave when this session last told the others. */
static uint64 told;

/* It is the signal that PostgreSQL sends to a session that lags, which acts on it whenever it reads
 * from its client. A transaction that begins later looks for changes by itself. */
void refresh_plans(void) {
  AcceptInvalidationMessages();
  if (told == changes_heard_of()) return;
  int count = 0;
  VirtualTransactionId* open = GetCurrentVirtualXIDs(InvalidTransactionId, false, false, 0, &count);
  for (int i = 0; i < count; ++i) {
    const PGPROC* session = BackendIdGetProc(open[i].backendId);
    const int pid = session ? session->pid : 0;
    if (pid != 0) SendProcSignal(pid, PROCSIG_CATCHUP_INTERRUPT, open[i].backendId);
  }
  pfree(open);
  told = changes_heard_of();
}
