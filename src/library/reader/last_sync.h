#pragma once

/* For the PostgreSQL extension, which is in C and links the static library. It is no part of the
 * API, and the shared library doesn't export it. */

#include "spanclock/spanclock.h"

#ifdef __cplusplus
extern "C" {
#endif

/* The lower edge as of the agent's last sync. Unlike a read's, no later jump of the clocks moves
 * it. Returns a spanclock_error. */
int sc_last_sync(spanclock* clock, int64_t* earliest_ns);

#ifdef __cplusplus
}
#endif
