#pragma once

/* The end of a restore, and the gaps for what its dump or its publisher may lack. */

#include <postgres.h>

/* Ends the restore: waits for its transactions, checks the stamps, and numbers on from them.
 * If part of the dump is missing, it adds a gap for the whole past. */
void note_use(void);

/* An earlier release's dump may bring no gap for the commits that followed it. Until the first use
 * or subscription adds one, this gives the dump's last stamp, or kNeverUsed if its rows may have
 * changed. Otherwise it gives PG_INT64_MAX. */
int64 start_of_unwritten_gap(void);

/* Whether it was restored from a dump below version 5, and has yet to add the gap for that. */
bool owes_old_past_gap(void);

/* Whether the extension was dropped and made again, and no dump has brought its gaps. */
bool follows_dropped_extension(void);

/* For a transaction that is about to commit a subscription to the stamps, or a change to one. */
void note_new_subscription(bool prepares, bool has_new_connection);

/* For one that is about to end it. Version 2 has no place for a note, so it gets the gap now. */
void note_ended_subscription(void);
