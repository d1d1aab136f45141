# Hosts kept to dead servers when half of a busy site died

Found by the simulator, in a scenario that had been set aside.

Four of a busy site's eight servers died, and some hosts reached 6.3 ms. We had blamed the others' queues. A trace of the widest hosts
showed two other causes.

- A host whose other favourites had died asked the last one alone, round after round, and counted each as a sync. But no
  server bears out its own edges. **It now asks one server only if another has answered since that one was last asked.**
- Dead servers kept the short round trips of better days, and outranked live ones whose last answers had queued for 30 ms. Hosts
  spent their few paced rounds on them, and then left for a far site. **A host that is paced, or gets no replies, now ranks
  servers by their silences first.**

Preferring live servers only after a failed round gave 5.1 to 5.4 ms, since every other round was still wasted. Going by the pace of the
best two servers alone gave no gain: those were the dead ones, which had never named a pace.

The cost is that one lost packet moves a paced host to another server until it next visits the first.

Tests: `half-of-a-busy-site-dies`, `Jitter.AHostWhoseOtherFavouritesHaveDiedFindsASecondServer`, and
`Polling.HostsThatGetNoReplyTurnToSlowServersWithinAFewRounds`.
