# A survivor without seats blocked an election

Found by a reviewer of membership, a model. Of four servers one was down, and the steerer restarted on an old disk, a
frame ahead. Two were seated, which is enough, but nobody was elected.

**Cause.** The seated declined that register, since it would unseat them. Its holder then counted as opposed to them,
for being ahead.

**Fix.** If the seated voters meet every majority, they hold every commit. A voter whose later register has no seats
then counts as a backer, as it would with an empty disk. Taking that register instead would unseat everyone.

**Cost.** None.

**Tests.** The case `seatless_survivor_blocks_election`, and `Recovery.WithHalfTheServersSeatedNeedsNoPayload*`.
