# Valid CSV with a note of two lines was refused

Found by the tester of ledgers and PostgreSQL, a model. The note's second line went on with two integers where a row has
its edges.

**Cause.** The guard against quotes that swallow rows counted lines that were short of cells.

**Fix.** Only a line with all of a row's cells counts. A row that was swallowed has them.

**Cost.** None.

**Test.** `tests/cases/ledgers/note_between_spans_is_refused.py`.
