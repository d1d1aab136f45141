# A writer deleted a gap before the update

Kept as an open case by the extension's fixer, a model. A reviewer, also a model, [proposed a rule](../../refuting-the-arguments.md). A discarded snapshot of [10] gave [].

**Cause.** Before version 4, any role with the rights can change `spanclock.gaps`, and that doesn't load the library.

**Fix.** If a role that is no superuser has such rights, and the table may ever have had a row, `read_at` refuses until the update. The update then warns, and adds a gap for the whole past. Without that, the wrong answer would only have waited for it.

**Rejected.** Refusing in every database below version 4. That would stop all snapshots in each rolling upgrade from 0.5.0.

**Cost.** Such a database gives no snapshots between the new library and the update, and no earlier ones until a superuser deletes the gap. A vacuumed or analyzed table counts as having had a row.

**Left.** A role that has since lost the right leaves no trace: `former_writer_has_reopened_a_gap`. Until the update, a role with rights to the other tables can still stop commits.

**Tests.** The case `writer_reopens_a_gap_before_the_update`, and `test_a_role_that_writes_all_data_costs_the_past_only_if_there_was_a_gap`.
