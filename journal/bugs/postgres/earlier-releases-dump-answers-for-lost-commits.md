# An earlier release's dump answered for later commits

Kept as an open case by the extension's fixer, a model. A reviewer, also a model, [proposed a rule](../../refuting-the-arguments.md). The original showed [10, 20], and the restored dump [10].

**Cause.** Such a dump brings a gap only if a commit overlapped it, and doesn't say when it was made.

**Fix.** If a restore brought stamps or a scope, but no manifest and no open gap, its first use or subscription adds a gap after its last stamp. A dump of it before then has that gap too.

**Cost.** The times from the last commit to the dump are refused, though the dump holds them. P31 allows that, since it may lack any later commit. A superuser can shorten the gap.
`test_its_dump_restores_as_the_new_version` read at such a time, and for versions 1 and 2 now reads at the last stamp.

**Left.** A dump of version 1 or 2 may also lack a commit that was under way, with a lower stamp: `dump_of_version_two_lacks_a_prepared_commit`.

**Tests.** The case `earlier_releases_dump_answers_for_lost_commits`, and `test_its_dump_has_an_end_if_it_is_empty_and_if_it_is_dumped_again`.
