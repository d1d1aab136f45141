# A subscription's commit hung on its question to the publisher

An untried lead, which the extension's fixer, a model, reproduced in two forms.

**Cause.** A transaction asks its new publisher about its gaps as it commits, and so with all of its locks. The answer can wait for one of those: `DROP SUBSCRIPTION` locks `pg_subscription` for the whole server in PostgreSQL 15.11, though not in 15.20.
And two servers that subscribe to each other each wait for the other's commit. Neither server sees the deadlock, and `statement_timeout` doesn't apply during a commit.

**Fix.** The answer no longer reads `pg_subscription`, or waits for a subscription's commit. And each question has 5 s, from the connection to the answer, after which the publisher counts as not asked.
A `lock_timeout` on the publisher was tried first, but would not have covered one that accepts the connection and stays silent.

**Cost.** A gap to delete, if the publisher is that slow.

**Tests.** The cases `replacing_a_subscription_hangs` and `subscribing_to_each_other_hangs`, and `test_a_new_connection_costs_the_past_unless_the_publisher_answers`.
