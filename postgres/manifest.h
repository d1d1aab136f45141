#pragma once

/* What a dump says that it holds. A restored database answers for the past only if it has all that.
 *
 * The rows of spanclock.manifest are made as the dump reads the table. Two more are added by the
 * restore, from a marker among the stamps and one among the gaps, so any one of the three tables
 * shows that the other two are due. Dumps of versions 1 to 3 have no manifest. */

#include <postgres.h>

#include <utils/snapshot.h>

/* The number of the marker among the stamps. */
static const int64 kDumpsMarker = PG_INT64_MIN;

void note_dumps_stamps(void);
void note_dumps_end(int64 whole_ns);

/* The time up to which the dump had every commit, or kNeverUsed if none came. */
int64 dumps_end(void);

static const int64 kPartlyRestored = -2;

/* The same, or kPartlyRestored if the snapshot lacks part of the dump. It reads every ledger, and
 * holds only until the first use. */
int64 restored_up_to(Snapshot snapshot);

/* pg_dump leaves the extension's tables out of publications. Call it when the manifest or a
 * publication has been restored. */
void republish(void);
