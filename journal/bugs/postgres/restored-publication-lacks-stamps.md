# A restored publication lacked the stamps

Found by the tester of backup and replication, a model. Its subscriber took itself for a former one, and showed [10] for [10, 20].

**Cause.** `pg_dump` leaves an extension's tables out of publications.

**Fix.** The manifest carries those links, and the restore adds them. For older dumps, `read_at` is refused while a subscription feeds a table that
has `txn` and is no ledger.

**Cost.** That refusal also meets a table whose `txn` means something else.

**Test.** The case `restored_publication_lacks_stamps`.
