# A command left no record of its own change

Found by a tester of the operator's tools, a model. After `member add --json` and a restore of older backups, `settings set` from the same machine exited 0 on strays, and was lost.

**Cause.** A command noted the roster from before its change. Only a look for its text noted the new one, and `--json` skipped that. `settings set` never looked again.

**Fix.** All three changes go through `Session::change`, which looks for the steerer afterwards, with a timeout of its own, and warns if none answers.

**Rejected.** The steerer's answer has no count of saved changes, and counting one up would be wrong for a change that was already made.

**Cost.** One more round trip for `member add` and `settings set`. If the whole cluster is lost in that round trip, the change stays unnoted, and the command waits for a second timeout before it warns.

**Test.** The case `json_add_leaves_no_record`.
