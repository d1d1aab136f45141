# A copy under its original's number answered for lost commits

Found by a tester of ledgers, a model. A database was dropped, and made again from a template with `CREATE DATABASE ... OID` and its old number. A snapshot that had shown [1, 2] gave [1].

**Cause.** A database knew its files by two of the server's and by its own number. The note of the run went by the number too.

**Fix.** Both also go by the birth of `PG_VERSION` in the database's own folder. The stored hash of an earlier library is accepted once, and replaced in the same use.

**Failed attempt.** I also hashed that file's date, for file systems that keep no births. Crash recovery replays `CREATE DATABASE` and writes the file again, so a young database became a copy at each crash. Four suites showed it.

**Cost.** `ALTER DATABASE ... SET TABLESPACE` now counts as a copy, and leaves a gap for the time of the move.

**Tests.** The case `copy_under_the_old_oid_answers_for_lost_commits`, and `test_a_copy_under_its_original_s_number_is_no_restart`.
