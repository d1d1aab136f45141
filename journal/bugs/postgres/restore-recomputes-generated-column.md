# A restore computed a generated column anew

Found by the tester of ledgers, a model. One time gave (1000, 10), and (1000, 20) from the dump.

**Cause.** A dump leaves such values out, and their function had been replaced.

**Fix.** Replacing it, or changing whether it is `STRICT`, is refused while the ledger has rows. PostgreSQL doesn't know what a function with a quoted body calls, so the manifest also has
a checksum of generated columns, and a restore that differs refuses the past. It [now covers whole rows](restore-passes-for-whole.md). Refusing all such
columns would have stopped existing dumps from restoring.

**Cost.** A new formula needs a new column, or a discard.

**Test.** The case `restore_recomputes_generated_column`.
