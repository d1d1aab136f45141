# The last disks written gave way, and their horizon with them

Found by the tester of the servers' core, a model. Servers waited for an era on yesterday's disks, with slow wall clocks. The last disks were put back, and stamps still went back 594 s.

**Cause.** The old disks had been through an election, so their position was the higher. A note, or another server's register, replaced the newer frame whole.

**Rule.** Whenever a register is given up, its [floor](../../the-floor-of-an-era.md) goes on in the next. Followers tell the steerer theirs, and it has all save the highest.

**Cost.** 57 bytes in heartbeats and their answers, from an election until its first frame.

**Tests.** `note_outranks_the_newest_disks`, `newest_disks_give_up_their_horizon`; `Floors` in tests/quorum/floor_test.cc.
