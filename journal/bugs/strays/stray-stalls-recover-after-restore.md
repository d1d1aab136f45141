# A stray stalls `recover` after a restore at new addresses

A tester of the fixes to the commands, a model, found it in a random run of the runbook's procedures, 5 times of 5.
A removed server still ran at a seed's address. Backups that lacked one change were restored at new addresses. `recover --trust-hosts` exited 3 with
"the servers that answer don't all have the same roster", though all members had the same one. Stopping the stray cures it. That run mixed releases, but the bug needs only 0.4.0.

**Cause.** The stray holds the lost change. Asked alone, it shows the later roster, and each member shows the earlier one. With all as seeds, `status` shows the lost setting beside the members' states.
`Survey::best_informed` takes the roster from the stray, though that roster doesn't list it. `Operation::may_recover` then compares its version with that of a member's offer, and they never match.

**Fix.** If the roster came from a server that is not on it and hears no steerer, and the offer is for another, `recover` drops that seed and looks again.
By then the operator's word covers the silent members of the later roster, and the next look checks it against the members' own.

**Rejected.** Never taking a roster from a removed server. It may be the only one that knows of later members, which the operator must vouch for.

**Cost.** One more look. Until the recovery, `status` still shows the later roster.

**A second form,** K68. If the lost change removed a member that is silent, `recover` asked for a name that it then didn't know. It now also looks at the members' own roster
before it says who is vouched to be down. The case is `stray_hides_silent_member_from_recover`.

**Tests.** The case `stray_stalls_recover_after_restore`, and `OperationTest.RecoveryGoesOnWithoutARemovedServers*`.
