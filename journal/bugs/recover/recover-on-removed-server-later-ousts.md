# A removed server evicted the cluster at its next takeover

Found by a reviewer of membership, a model. `recover` was taken on a removed server that only followers had among
their seeds. When one of those became the steerer, the histories met and the real cluster gave way.

**Cause.** Only the steerer wrote to seeds outside the roster, and to one of them at a time.

**Fix.** Every member that has a steerer writes to all such seeds. Letting the removed server ask, by itself, was
tried and left this case.

**Cost.** A packet a second from each member to each of its seeds that is no member.

**Tests.** The case `recover_on_removed_server_later_ousts`, and
`Survivor.ThatWasRemovedIsToldByAnyMemberThatHasItAsASeed`.
