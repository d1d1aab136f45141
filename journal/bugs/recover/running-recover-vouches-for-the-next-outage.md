# A running `recover` repeats its word in the next outage

Found by the tester of the suspected bugs, a model (K132).

The replies to a true `--no-host-survived` were lost, and the servers rebooted again. The command took a new ticket, began a second era, and reads went back by 200 ms.

The command could not tell a new ticket in the same outage, as after an election, from one in the next. A server had the same flaw: a ticket that was
offered while frames came, and kept alive by repeats, gave its word in a later stall.

An offer now says for how long its process has seen no outage begin. After its first order, the command takes no offer for which that is too short, or which is stalled in another era, and exits 3.
A server voids a ticket that is older than the outage. The cost: a server that restarts or pauses for 3 s during the command makes the operator look and repeat it.

A first try counted any new payload as a frame. A register that a forced candidate fetches, and a frame that a lone steerer proposes, then passed for the end of an outage.
Now only frames under a steerer count, and at the steerer only committed ones.

Tests: `running_recover_vouches_for_the_next_outage`, `tests/quorum/lapse_test.cc`, `OperationTest.RecoveryGivesItsWordAgainOnlyInTheSameOutage`.
