# The note of a dropped extension didn't survive a dump

Found by the tester of the extension's version 4, a model. The owner's `pg_restore --create` failed on the note. A dump without `--create` lacked it, so the extension answered for discarded times when it was created there again.

**Cause.** [The note](new-extension-answers-for-discarded-times.md) was a setting of the database, which only a superuser may make.

**Fix.** It is an empty schema that belongs to `pg_database_owner`. The first use turns it into a gap, unless a dump with a manifest has brought its own gaps. So the schema may stay,
and a role that makes one of that name spoils no backup.

**Cost.** The database's owner can drop the schema, as it can the database.

**Tests.** The cases `dropped_extension_breaks_owners_restore` and `dump_forgets_dropped_extension`, and `test_a_dump_remembers_that_the_extension_was_dropped` in `copies_test.py`.
