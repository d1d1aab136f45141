/* What PostgreSQL calls as it loads the extension. There is no shared memory to reserve, so the
 * server needs no restart and no shared_preload_libraries. */

#include <postgres.h>

#include <fmgr.h>

#include "clock.h"
#include "commit.h"
#include "guard.h"

PG_MODULE_MAGIC;

void _PG_init(void) { /* NOLINT(readability-identifier-naming): PostgreSQL's name */
  define_clock_settings();
  watch_commits();
  watch_drops();
}
