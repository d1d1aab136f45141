# Dropped databases used up early release

**Found by** a tester of the PostgreSQL extension, a model. After 1,024 of them, commits failed with 54000.

**Cause.** A database's slot in shared memory was never freed.

**Fix.** When none is free, a database takes over the slot of one that no longer exists.

**Tests.** The case `dropped_databases_keep_slots`.
