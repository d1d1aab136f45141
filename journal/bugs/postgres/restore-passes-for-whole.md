# Restores that differed passed for whole

Found by the tester of the extension's version 4, a model. A restore that broke off and was run again gave [10, 10] for [10]. After a helper's signs were reversed, a restored ledger of double entries
had its debits and credits swapped. The tester of clients and connectors, a model too, then got other values for a generated enum. 0.5.0 is wrong in all three.

**Cause.** The check allowed any surplus of rows, for the sake of subscribers. Its checksum added up the generated values without their rows, and left out users' types.

**Fix.** A ledger must have exactly the original's rows. Where it has a generated column, each whole row is hashed, as text in UTF-8 under fixed settings. A surplus passes only
in a database that has subscribed to the stamps, whose takeover refuses the whole past anyway.

**Cost.** A dump, and the first use of its restore, print every value of such a ledger once more. That was not timed.

**Left.** A seeding restore that was run twice is not noticed if the database subscribes before its first use. Only an operator's `reopen_last_promotion` then shows its past.

**Tests.** The cases `repeated_restore_doubles_a_snapshot`, `restore_recomputes_generated_enum` and `swapped_generated_values_pass_the_checksum`, and `copies_test.py` for two columns of an enum.
