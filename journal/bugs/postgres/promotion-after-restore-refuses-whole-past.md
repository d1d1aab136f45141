# A promotion before a restore's first use refuses the whole past

**Found by** a tester of these fixes, a model. A dump was restored, and a standby promoted before anything used the clock. A time
3 s before the last commit failed with 72000, since the gap began at 0.

**Left open in 0.5.0.** The standby can't tell two runs apart. In one it has the whole dump. In the other it has the stamps, but not yet
the rows of one ledger, which the old primary went on to restore and to show in a snapshot. Every row that it has is stamped
in both. A later start of the gap would give a wrong answer in the second, so it refuses. The manual says to use the clock
once after a restore, and a superuser who knows better can delete the gap.

**Also weighed, and not built.** The ledgers' triggers don't mark the end of a restore: a table that lacks them looks like no ledger, and a parallel
restore makes them while partitions still load. A dump could carry each ledger's count of rows, by which the standby could tell. Every dump would then read
every ledger twice, and older dumps would still be refused. That is too much for a refusal that one call prevents.

**Fix, in version 4.** Dumps now [carry those counts](../../copies-of-a-database.md), to prevent wrong answers. A copy that has all of its dump begins
the promotion's gap where the dump ends. The case is `promotion_after_restore_refuses_whole_past`.
