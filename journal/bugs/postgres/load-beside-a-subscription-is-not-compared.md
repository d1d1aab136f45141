# A load beside a subscription escaped the comparison with its dump

An untried lead, which the extension's fixer, a model, reproduced in two forms. A snapshot of [10] gave [10, 10], and [].

**Cause.** A seed is compared with its dump once, as it subscribes, and it stays open to a restore until its first use. So rows that were loaded later were never checked.
And if the subscription came first, the publisher's rows could make up the count of those that the load left out.

**Fix.** A comparison holds only if nothing but the dump came before it, and no load comes after it. A ledger that has passed takes no more loaded rows, nor a partition that has some.
A ledger that is compared after a publisher's stamp has arrived counts as different.

**Cost.** A ledger that is restored after stamps have begun to arrive costs the past, even if it is whole.

**Tests.** The cases `load_beside_a_subscription_is_not_compared` and `rows_published_before_a_load_hide_a_loss`, and `test_a_seed_that_was_compared_takes_no_partition_with_old_rows`.
