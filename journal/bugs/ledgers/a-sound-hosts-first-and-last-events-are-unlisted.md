# A sound host's first and last events are unlisted

Found by two testers, models. A new host's first and last stamps in its site's scope were unlisted, so its ledger was never proved. After a later cut, the first one passed for the trace of a lost list, and voided all the host's pairs.
After a reboot, `order` said that two events of one timescale shared none.

**Cause.** Until its first lease, a host kept one list for all scopes, which counted as 500 ms shorter at each end for a narrower one. And the rule for reboots dropped a wide span without a trace.

**Fix.** Each scope has a list of its own from its first span. The rule for reboots [widens a span](../windows/host-without-its-file-lists-a-jump-as-clear.md), and drops none. A span that a list does leave out is counted, and named as the cause.

**Not chosen.** Keeping the one list, with extra records for its ends. The earlier boot's stamps may lie in those 500 ms, and it would have kept two kinds of list.

**Cost.** Up to three times as many records. A list taken with `--scope site` no longer serves the cluster's spans.

Tests: `site_ledger_of_a_new_host_is_never_proved`, `stamp_at_boot_voids_a_hosts_pairs`, `order_calls_events_of_one_cluster_unrelated` and `Lists.ASpanThatTheyLeaveOut*`.
