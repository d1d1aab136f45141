# `--pairs` answered a question that was cut short

Found by the second tester of clients, a model. A file that ended within `t29` asked about `t2`, and exited 0 where the
whole file gave 1.

**Cause.** Only ledgers were checked for a last line break.

**Fix.** A last id with nothing after it is refused if the ledger has a longer id that begins with it. Files that merely
lack their last line break still work where no cut could matter.

**Cost.** None.

**Test.** `tests/cases/ledgers/pairs_answers_a_cut_question.py`.
