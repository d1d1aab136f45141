# `--` hid the real fault in a command line

Found by a tester of PostgreSQL and `order`, a model. `spanclock wait -- BAD` said "'--' is no command or option here". 0.3.0 did so too.

**Cause.** CLI11 lists `--` among the words that it didn't use, and the first of those was reported in place of the error.

**Fix.** It is left out of that list.

**Test.** `Usage.BadArgumentsExitWithTwoAndNameTheCause`.
