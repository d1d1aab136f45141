# The closer's writes spoilt a rewind

Found by a model while it built the closer, and then left out of the case that showed it (K53, W26). A server that `pg_rewind` had copied from an idle source could not start once that source was lost, in about one run of five.

**Cause.** The copy needs all WAL that its source writes until the rewind ends, and has only what was there as the segment was read.

**Fix.** A visit writes nothing while a session runs `pg_read_binary_file`, or has within 2 s. It also flushes its own record, so that none from before the rewind is still in memory.

**Wrong guess.** I looked for an `application_name`, but `pg_rewind` of PostgreSQL 15 sets none.

**Cost.** The closed time stands still during a rewind, and any session can hold it with such a query, as it can with a proposal. It needs `track_activities`, which is on by default. A source that takes other writes must stay up until the copy is consistent, as PostgreSQL's manual says.

**Tests.** `rewound_primary_changes_snapshot` runs with the worker again, and `test_the_closer_writes_nothing_while_the_server_s_files_are_read`.
