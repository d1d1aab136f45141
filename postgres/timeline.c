#include "timeline.h"

#include <access/table.h>
#include <access/xlog.h>
#include <access/xlogrecovery.h>
#include <fmgr.h>
#include <storage/lmgr.h>

#include "closer.h"
#include "gaps.h"
#include "instance.h"
#include "marks.h"
#include "origin.h"
#include "rows.h"
#include "runs.h"
#include "subscriptions.h"
#include "tables.h"

static void set_timeline(int64 timeline) {
  mark_timeline(timeline);
  set_origin(offsetof(Origin, system), (int64)GetSystemIdentifier());
  adopt_files();
}

static bool is_unused_since_copy(int64 closed_ns) {
  const int64 noted_ns = noted_use_ns();
  return is_copy_of_template() || is_unused_since_base_backup() ||
         Max(noted_ns, closed_ns) <= files_made_by_ns();
}

/* Whether a promotion or a copy has come since the server started, or may have come with that
 * start. Its gap then covers the downtime too. */
static bool has_moved_in_this_run(int64 old_timeline) {
  TimeLineID replayed = 0;
  GetXLogReplayRecPtr(&replayed);
  if (is_upgraded()) return true;
  if (old_timeline == GetWALInsertionTimeLine()) return is_copy();
  return replayed != 0 && replayed != GetWALInsertionTimeLine();
}

/* A subscriber closes no time before its first use, so there the closer's last visit counts. */
static int64 downtime_start_ns(int64 closed_ns) {
  const int64 visit_ns =
      closed_ns <= kNeverUsed + 1 && has_noted_subscription() ? noted_use_ns() : 0;
  return visit_ns > 0 ? visit_ns : closed_ns;
}

/* A subscriber that takes over is promoted too, but has no mark of its publisher's to go by. Stamps
 * don't arrive in their order, and nothing tells it which rows or gaps were not published. */
static void begin_timeline(int64 timeline) {
  Relation table = table_open(lock_table(kMarks, AccessShareLock), NoLock);
  LockPage(table, 0, ExclusiveLock);
  const Marks old = peek_marks();
  const bool upgraded = is_upgraded();
  const bool takes_over = has_taken_over();
  const bool restarted = has_restarted();
  const int64 downtime_end_ns = restarted && !has_moved_in_this_run(old.timeline)
                                    ? add_gap_to_now(downtime_start_ns(old.closed_ns))
                                    : 0;
  if (upgraded || takes_over || timeline != old.timeline || is_copy()) {
    const int64 end_ns = add_gap_to_now(takes_over ? PG_INT64_MIN : old.closed_ns);
    const int64 promotions = timeline - old.timeline + takes_over;
    const bool may_follow_copy =
        timeline != old.timeline ? is_unused_since_copy(old.closed_ns) : takes_over && is_copy();
    const bool is_alone =
        !upgraded && timeline >= old.timeline && promotions <= 1 && !may_follow_copy;
    set_origin(offsetof(Origin, promoted_ns), is_alone ? end_ns : 0);
  }
  if (takes_over) set_origin(offsetof(Origin, subscribed), 0);
  set_timeline(timeline);
  if (restarted) note_run(downtime_end_ns);
  UnlockPage(table, 0, ExclusiveLock);
  table_close(table, AccessShareLock);
}

bool owes_waived_gap(void) {
  return peek_marks().closed_ns == kNeverUsed && read_origin().promoted_ns == kWaived &&
         highest_number() == 0;
}

static bool has_left(int64 timeline) {
  return timeline != GetWALInsertionTimeLine() || is_upgraded() || is_copy() || has_restarted() ||
         has_taken_over();
}

bool is_on_new_timeline(void) { return has_left(peek_marks().timeline) || owes_waived_gap(); }

void follow_timeline(int64 timeline) {
  if (has_left(timeline)) {
    if (has_taken_over()) require_stamps(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE);
    end_open_gaps();
    begin_timeline(GetWALInsertionTimeLine());
    ensure_closer();
  }
  note_use_of_files();
}

void waive_earlier_gap(void) {
  if (!is_on_new_timeline() || highest_number() > 0) return;
  set_origin(offsetof(Origin, promoted_ns), kWaived);
  set_timeline(GetWALInsertionTimeLine());
  if (has_restarted()) note_run(0);
}

PG_FUNCTION_INFO_V1(sql_is_on_new_timeline);
Datum sql_is_on_new_timeline(PG_FUNCTION_ARGS) {
  require_committed_takeover("reopen_last_promotion");
  PG_RETURN_BOOL(!RecoveryInProgress() && is_on_new_timeline());
}
