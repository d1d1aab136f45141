#include "use.h"

#include <access/xact.h>
#include <access/xlog.h>
#include <storage/lmgr.h>
#include <tcop/pquery.h>
#include <utils/guc.h>

#include "clock.h"
#include "closer.h"
#include "gaps.h"
#include "instance.h"
#include "marks.h"
#include "release.h"
#include "restore.h"
#include "runs.h"
#include "subscriptions.h"
#include "tables.h"
#include "timeline.h"

/* Commits close time too, this often, so that a promotion's gap begins near the last of them. */
static const int64 kCloseEveryNs = 1000000000;

/* Only adds the timeline's gap, and a dropped extension's, and so doesn't end a restore. */
static void keep_timeline(void) {
  if (RecoveryInProgress() || is_timescale_tentative()) return;
  if (noted_use_ns() == 0 && follows_dropped_extension()) add_discard_to_now();
  follow_timeline(peek_marks().timeline);
}

Marks keep_marks(void) {
  const Oid id = RecoveryInProgress() ? InvalidOid : find_table(kMarks, AccessShareLock);
  if (!OidIsValid(id)) return (Marks){0};
  note_use();
  const Marks marks = peek_marks();
  if (!is_timescale_tentative()) {
    follow_timeline(marks.timeline);
    if (marks.closed_ns < surely_past_ns() - kCloseEveryNs) {
      end_open_gaps();
      close_past_time(0);
      ensure_closer();
    }
  }
  UnlockRelationOid(id, AccessShareLock);
  return marks;
}

/* Whether a dump's script is checking a constraint, or filling a materialized view. Each such
 * script begins by turning check_function_bodies off. */
static bool is_read_by_restore(void) {
  if (check_function_bodies || !ActivePortal) return false;
  const CommandTag command = ActivePortal->commandTag;
  return (command == CMDTAG_COPY || command == CMDTAG_INSERT || command == CMDTAG_ALTER_TABLE ||
          command == CMDTAG_ALTER_DOMAIN || command == CMDTAG_REFRESH_MATERIALIZED_VIEW) &&
         may_restore();
}

static spanclock_span use_clock(void) {
  lock_timescale(AccessShareLock);
  if (restores_by_subscription()) {
    keep_timeline();
  } else {
    keep_marks();
    end_open_gaps();
  }
  return read_clock();
}

PG_FUNCTION_INFO_V1(sql_now);
Datum sql_now(PG_FUNCTION_ARGS) {
  const spanclock_span now = is_read_by_restore() ? read_for_restore() : use_clock();
  return result_row(fcinfo,
                    (Datum[]){Int64GetDatum(now.earliest_ns), Int64GetDatum(now.latest_ns)});
}

PG_FUNCTION_INFO_V1(sql_wait_past);
Datum sql_wait_past(PG_FUNCTION_ARGS) {
  lock_timescale(AccessShareLock);
  wait_past(PG_GETARG_INT64(0), false);
  if (!restores_by_subscription()) note_use(); /* use_scope ends here */
  note_past(PG_GETARG_INT64(0));
  PG_RETURN_VOID();
}
