# Outvoted hosts won the next vote

A tester, a model, showed it on real programs. It came with [the hull of a vote](../../the-hull-of-a-vote.md), and was never released.
Three of nine hosts jump by 20 ms as the servers reboot, are outvoted, and sync again. Then the servers and the other running hosts reboot. Sound hosts read 14.7 ms out of order.

**Cause.** A host kept its dissent as its vote for as long as its reads held it. So the three handed back narrow spans that were wrong, and were now most of the voters.

**Rule: a dissent is a vote only in the count that challenged it.** Once news contradicts it, or the challenger has lost the time, the host hands back what its programs read. Its reads still hold the dissent.

The tester proposed the first half. That leaves hosts that were challenged, since the servers' span covers them and never contradicts them. We wrote a case for that, which was 13.6 ms out of order before the fix.
Our first form of it ended right, because its yardstick had synced with the covering servers and was wide.

**Cost.** Servers that take the time from such hosts start half the jump wide. After a second reboot, one sound host among many jumped ones no longer makes the servers cover its span, as in 0.7.0. It stays in order itself.

Tests: `outvoted_hosts_win_the_next_vote`, `challenged_hosts_win_the_next_vote` and `Dissent.AnOutvotedHostHandsBackBothTimes`.
