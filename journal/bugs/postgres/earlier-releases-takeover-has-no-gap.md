# A takeover under an earlier release left no gap

Kept as an open case by the extension's fixer, a model. A reviewer, also a model, [proposed a rule](../../refuting-the-arguments.md). The publisher showed [10, 20], and its former subscriber [10].

**Cause.** Versions 1 and 2 noted no subscription.

**Fix.** The update to version 4 looks for a number from before version 3 that the database's own sequence never gave. It then warns, and adds a gap up to the first commit under version 3, or the next use.
The proposed test, `max(txn)` against the sequence, would have closed every database that ever committed under version 3, which doesn't use the sequence.

**Cost.** A sound takeover loses its past until a superuser deletes the gap. So does a database whose sequence was set back, as by `pg_restore --clean`: `test_it_mends_what_a_clean_restore_left` now expects that.

**Left.** If the sequence has since passed those numbers, they look like a restore's: `set_sequence_hides_an_earlier_takeover`.

**Tests.** The case `earlier_releases_takeover_has_no_gap`, `test_an_unnoted_takeover_s_gap_ends_at_the_first_commit_under_version_3` and `test_it_takes_no_restore_for_a_takeover`.
