# A seeded subscriber hid rows that its restore had changed

Found by the tester of the fixes to PostgreSQL and UTC, a model. Open, with no fix tried.

**Cause.** Once the publisher has sent a row, `difference_in` skips the checksum. An untried rule is to compare when the subscription is made.

**Test.** The open case `seeded_subscriber_hides_changed_rows`.
