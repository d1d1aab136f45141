# A seeded subscriber hid rows that its restore had changed

Found by the tester of the fixes to PostgreSQL and UTC, a model. The publisher showed [9], and its reopened subscriber [8].

**Cause.** The ledgers were compared with the dump at the takeover. By then the publisher had sent more rows, so `difference_in` skipped the checksum.

**Fix.** They are compared as the subscription commits, before any row can come. The manifest notes each ledger that matches, or that one differed. The exception for more rows is deleted.

**Cost.** That commit reads every ledger. A subscriber that gets a publisher's rows before all of the dump's, or before it subscribes to the stamps, warns and refuses its past.

**Tests.** The case `seeded_subscriber_hides_changed_rows`, and `test_a_seed_is_compared_with_its_dump_before_more_rows_come`.

**Failed attempt.** At first there was one note for all ledgers, and none of a difference. A tester of that fix, a model, got two wrong snapshots. A ledger that was restored later was never compared:
`ledger_restored_after_subscribing_is_not_compared`. And a publisher's rows could bring a short ledger to the dump's count: `publishers_rows_make_up_for_missing_ones`.
