#pragma once

/* A restart's gap begins at the closed time, which only a commit or a snapshot would raise. So that
 * an idle database loses no more than the downtime, a background worker visits each database that
 * was used in this run about once a second, and closes its time (visitor.c). Order doesn't rest on
 * it: without it, the gap only begins earlier. */

#include <postgres.h>

/* Starts the worker, unless it runs already or max_worker_processes leaves no room. */
void ensure_closer(void);
