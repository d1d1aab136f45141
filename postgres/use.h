#pragma once

/* What each use of the clock does first: it ends a restore, adds the gaps that are due, and closes
 * time. */

#include <postgres.h>

#include "marks.h"

/* Call it under lock_timescale before using the clock. On a new timeline, it adds a gap for the
 * times at which the old primary may have shown commits that never came here. After a restart
 * it adds one for the downtime. It does nothing on a standby, or in a database of version 1.
 * Returns what peek_marks would. */
Marks keep_marks(void);
