# The table of scopes could outgrow release 0.6.0

Never released. The author of [the larger table](../../weighing-the-voters.md) named both faults, and a reviewer, a model, mended the first.

**A table of over 64 KiB beside servers of 0.6.0.** At feature level 4, a few hundred renamed regions made a table that those servers can't decode, so they would have stopped voting.
Until every member is upgraded, new scopes now wait once the table has 60 KiB, and no table is written that passes 64. The test is `RenamingRegions.TheTableStaysReadableUntilAllServersAreUpgraded`.
Voters that leave the roster are added without that check, and have the other 4 KiB.

**A stored table of exactly 65,535 bytes** doesn't decode, since that count has come to mean that a longer one follows. Release 0.6.0 could write one only if it inherited an overfull table from 0.5.0.
The mend is to give a long count a mark of eight bytes, all ones, with which no table begins. All that 0.6.0 could write then has its old bytes, and so its old digest.
