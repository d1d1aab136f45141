# Many grants on a database ended the closer

Found by a tester of outside things, a model. With 1,000 grants the worker died, and a restart's gap began 13 s early.

**Cause.** The closer has no database, and asked the system cache, which fetches toasted values.

**Fix.** It scans `pg_database`. **Cost.** One scan of that table for each visit; not timed.

**Test.** The case `many_grants_end_the_closer`.
