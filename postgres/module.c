/* What PostgreSQL calls as it loads the extension. Only early release needs it to be preloaded. */

#include <postgres.h>

#include <fmgr.h>
#include <utils/guc.h>

#include "clock.h"
#include "commit.h"
#include "guard.h"
#include "release.h"
#include "tables.h"

PG_MODULE_MAGIC;

void _PG_init(void) { /* NOLINT(readability-identifier-naming): PostgreSQL's name */
  define_clock_settings();
  define_early_release();
  MarkGUCPrefixReserved("spanclock");
  watch_commits();
  watch_drops();
  watch_tables();
}
