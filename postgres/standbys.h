#pragma once

#include <postgres.h>

#include <access/xlogdefs.h>

/* Waits until the standbys that are synchronous now have the WAL up to `position` on their disks.
 * PostgreSQL's own wait won't do: a cancel or synchronous_commit = local turns it into success, and
 * it counts what a standby confirmed that has since died. */
void await_standbys(XLogRecPtr position);
