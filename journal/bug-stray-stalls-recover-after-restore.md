# A stray stalls `recover` after a restore at new addresses

**Open: no time.** No fix was tried. A tester of the fixes to the commands, a model, found it in a random run of the runbook's procedures, 5 times of 5.
A removed server still ran at a seed's address. Backups that lacked one change were restored at new addresses. `recover --trust-hosts` exited 3 with
"the servers that answer don't all have the same roster", though all members had the same one. Stopping the stray cures it. That run mixed releases, but the bug needs only 0.4.0.

**Cause.** The stray holds the lost change. Asked alone, it shows the later roster, and each member shows the earlier one. With all as seeds, `status` shows the lost setting beside the members' states.
By the code, `Survey::best_informed` takes the roster from the stray, though that roster doesn't list it. `Operation::may_recover` then compares its version with that of a member's offer, and they never match.

**Test.** The case `stray_stalls_recover_after_restore`, which is expected to fail. It is listed under `sometimes`, because it doesn't wait for the stray to learn the change.
