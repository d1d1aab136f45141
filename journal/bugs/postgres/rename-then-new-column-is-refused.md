# A migration that renamed a value and then added a column was refused

**Found by** a tester of these fixes, a model. One transaction renamed a value of an enum, and then gave a ledger its
first column of that type. Its commit was refused, although no snapshot had shown the old label. No release had this.

**Cause.** The second judgement, at the commit, counted every column of the type.

**Fix.** A column doesn't count if this transaction wrote all versions of its row in `pg_attribute`. The newest version
alone would not tell, nor would `pg_depend`, since altering an old column writes those too.

**Cost.** One more scan of a ledger's columns when one of their types changes.

**Tests.** The case `rename_then_new_column_is_refused`.
