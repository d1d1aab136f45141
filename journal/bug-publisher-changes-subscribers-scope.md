# A publisher's `use_scope` changes its subscriber's

Found by a tester of the fixes to PostgreSQL and UTC, a model. Both had chosen the cluster's scope, under a publication `FOR ALL TABLES`. When the publisher
chose the site's, the subscriber had that too. 0.3.0 passes the case.

**Cause.** The trigger that keeps a subscriber's scope fires only on `INSERT`. The publisher's `DELETE` matches the subscriber's equal row, and its `INSERT` then finds the table empty.

**Open; no fix has been tried.** The trigger could keep the row from the `DELETE` too.

**Test.** The case `publisher_changes_subscribers_scope`, which is expected to fail.
