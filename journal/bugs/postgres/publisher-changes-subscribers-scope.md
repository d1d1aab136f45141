# A publisher's `use_scope` changes its subscriber's

Found by a tester of the fixes to PostgreSQL and UTC, a model. Both had chosen the cluster's scope, under a publication `FOR ALL TABLES`. When the publisher
chose the site's, the subscriber had that too. 0.3.0 passes the case.

**Cause.** The trigger that keeps a subscriber's scope fires only on `INSERT`. The publisher's `DELETE` matches the subscriber's equal row, and its `INSERT` then finds the table empty.

**Fix.** `spanclock.origin` records whether the row came from a publisher. A subscription may delete only such a row.

**Rejected.** Keeping every row from the `DELETE` would leave a subscriber that never chose a scope in its publisher's first one. In 0.3.0 it follows.

**Left.** The update takes a subscriber's only row for a copy, since version 2 treated it so.

**Tests.** The case `publisher_changes_subscribers_scope`, and `tests/postgres/subscription_test.py`.
