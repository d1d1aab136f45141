# A steerer for each scope, in code

[The design](../spec/scopes.md) says what a scope's voters and steerer must do. This is how they were fitted into a server,
and where the code differs from the first text. [What it costs](own-scopes-costs.md) has the figures.

## One steerer for three kinds of scope

| option | verdict |
| --- | --- |
| A second steerer for scopes | The rounds, their patience and the choice of anchors would exist twice. |
| A frame's first timeline may be of any scope | The check, the policy and the history name the cluster's scope in dozens of places, and must go on doing so below level 4. |
| **To the steerer, a scope is a cluster of its own servers** | Chosen. `ScopeReports` renames what comes in, and `ScopeSteerer` what goes out. The check didn't change by a line. |

`Steerer` asks a `Mandate` whether its last frame is committed, and hands it each round. `ClusterSteerer` and `ScopeSteerer` are the two.

`Voter` and `Claimant` hold the tokens and claims. The claimant reads no clock: it is told who seems present, and may be told wrong. So a test can drive both with any order of messages, against
the model's invariant. Its first version committed 656 frames in 2,000 runs, because two steerers that call equally often take each other's
tokens before either commits. One is now the busier for a while, and the test fails if too few frames, takeovers or changes happen. It misses a voter that keeps its horizon through a generation, which has a test of its own.

## The floor on the disk

- **Each claim hands on the highest floor.** Taken literally, a takeover waits for a disk, since voters renew their floors at different moments. But a
  frame is above all that it allows for, so its claim needs only its own horizon saved. Roll calls still hand on everything.
- **No saves of its own.** The trial saved every 2.5 s for each scope. The floor now runs 65 s ahead, and rides on the save that the cluster
  makes every 10 s. Only in a cut does it fall to the reserve of 45 s and ask for one.
- **What a process finds on its disk is not saved.** It may have been renamed into place and never synced, so a voter saves once before it gives a token.
- **Format 4 only with votes.** Below level 4 a server has none and writes format 3, so it can roll back.

## A new scope's first frame

By the first text it came from a tie to the cluster's time. It would then start as wide as the cluster, and narrow at 0.15 ms a second.
A first frame in the place of its choice is narrow at once, but two of them would break order. So the register names the one term that may make it.

Any other term falls back on the tie, which must then still be true. We first meant to keep the free pins inside the span that the tie gives.
That is too weak: the span comes from one anchor's span of the cluster, and another site's gives one that misses the pin. The tie is therefore always D wide, and
the pin's furthest edge must be within D of the furthest of the cluster's span.

## Ties travel with the token

A voter tells its tie when it is joined, and an anchor reports its wider spans with each probe. So the steerer can carry every tie of a site to each
anchor's own instant, and take the second-best edges there. Had each anchor worked out its own span, the edges would be of different instants.
Ties wait 2 s, since a vote of the hosts gives a far narrower span.

## What the swarm found

| find | cause | now |
| --- | --- | --- |
| Wrong spans after all servers returned on their founding disks. | Hosts gave the cluster its era back. A scope that began an era took that number, which it had had before. | It takes the cluster's number only if the register hasn't come from disks since that era began. |
| A region began twice as wide as its geography. | Its first frame pinned only the site that answered first. | It waits for all sites, by the cluster's rule. |
| A region whose floors are looser than the cluster's fell back on its tie. | Its first pins were wider than D. | The birth adds the steerer's longest round trip. |
| A site whose servers' clocks all jumped waited for an era. | Its voters kept their tokens, so the steerer had only the ties from when it joined them. | Voters send their newest while they time a wait. |
| A site that was frozen for 0.1 s stayed 60 ms wide. | Its spans could be read, so it never tried ties, and the wide spans replaced those. | A voter keeps a tie that is far better than its span, and offers it. |
| A site widened beside a steerer that lost most of what it was sent. | It heard enough to keep its voters, and too little for a frame. | It gives up if too few reports come from servers that run. |
