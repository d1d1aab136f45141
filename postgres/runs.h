#pragma once

/* Which databases have been used in this run of the server.
 *
 * A disk that went back to an image has the same bytes as one whose server was only down. So a
 * database's first use in each run adds a gap for the downtime (timeline.h), and then leaves a
 * note. Every recovery begins a new run, which no earlier note fits. The notes are temporary files,
 * which PostgreSQL leaves out of backups. They need no table, so they also work before ALTER
 * EXTENSION UPDATE. */

#include <postgres.h>

#include <nodes/pg_list.h>

/* Whether this database lacks its note. One that can't be read counts as missing. */
bool has_restarted(void);

/* Flushes this transaction's WAL, and then leaves the note. `gap_end_ns` is the end of the
 * downtime's gap, or 0 if there is none. */
void note_run(int64 gap_end_ns);

/* The ids of the databases that have a note. */
List* noted_databases(void);

/* For a database that was dropped. */
void remove_note_of(Oid database);

/* Removes this database's note if it lacks the extension, whose files may be the next to go. */
void remove_note_of_dropped_extension(void);
