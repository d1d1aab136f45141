# Dropping a partition closed a seeded subscriber's past

Found by a tester of the fixes for version 4, a model. After reopening, it refused times that followed the discard.

**Cause.** Such a subscriber's first use is its takeover. Its ledgers were compared with the dump only then, and lacked the dropped rows.

**Fix.** A discard there compares them first. If they match, the manifest notes it, and they aren't compared again.

**Cost.** The first such discard reads every ledger.

**Test.** The case `retention_on_seeded_subscriber_closes_its_past`.
