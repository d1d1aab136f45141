#pragma once

/* The gaps for commits that a restart, a promotion, a copy or a takeover may have lost. */

#include <postgres.h>

/* Whether follow_timeline has yet to add a gap. Not on a standby. */
bool is_on_new_timeline(void);

/* Adds that gap, if the database has left the timeline that its marks name. Call it under
 * lock_timescale. */
void follow_timeline(int64 timeline);

/* Call it before a restore adds stamps. If they are the first, the whole past comes from the dump,
 * so no earlier promotion, such as one that the template went through, has lost any of it.
 * That holds only if some of them are committed by the first use. */
void waive_earlier_gap(void);

/* Whether a restore has waived that gap, and then brought no stamps. */
bool owes_waived_gap(void);
