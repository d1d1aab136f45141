# Building leases

This is the second half of [the design](../spec/leases.md). [Base pins](building-base-pins.md) gave each scope its own steerer, but a site that was cut off still widened within 10 s.
[The design on paper](base-spans-and-leases.md) had runs with names, a lead for each scope, a fence in cluster time, and level 4's wait for an era. Reading the code beside it gave something smaller.

## What changed from the paper

| on paper | as built | why |
| --- | --- | --- |
| Every pin is leased, and also gives a base pin. | A pin that keeps to its permit is only a base pin. | In calm times no leased span exists, so no packet grows and no host does more work. |
| Leased spans belong to a run with a random name, which every message carries. | Spans mix only while both are live. | Two spans that are live at one instant are of one line, so the name says nothing more. It was needed only for lapsed spans. |
| A lapsed span serves if all voters tell of its run. | It serves if it expired after the time that they call unbroken. | `order` and `convert` needed that number anyway. |
| The cluster keeps a lead and its date. | It keeps only the date at which a base span could be read. | The lead counted as three refusal limits at least, and a readable base span implies that much. A scope that is further off just gives no date, and waits 0.5 ms more for each second until it is back. |
| A resume waits until cluster time passes a fence. | Two servers count the wait. | A count needs no cluster time, so it runs beside the cluster's own wait for an era. Otherwise each new era would keep every scope waiting 12 s more. |
| The steerer makes no frame during that wait. | It makes frames of base pins. | Those extend no lease. A site whose servers rebooted beside running hosts narrows at once, and jumps to the wider time 12 s later. |
| A line that has outlived the cluster's era asks to be entered. | Its steerer goes on with leased pins of the new era, and the birth only holds those. Any other line is closed. | I first closed every line, to delete a path. The only surviving site then refused reads for 6 s, or 61 s by its floor, as its own servers began the era. With the path, it stays at 0.16 ms. |
| With no lead in this era, wait as level 4 did for an era: 17 minutes, or a word for that scope. | Wait 12 s, and above the floor and the date. | See below. |

## The one that I am least sure of

[The earlier entry](base-spans-and-leases.md) rejected the short wait, since it tolerates less error in the wall clocks than level 4 did. I took it after all.
The stated assumption was that where a scope's floors are lost, its time didn't lead the date. It is now that the scope didn't lead the cluster's last era, carried on by the wall clocks, by more than six refusal limits. Level 4's 17 minutes were a tolerance that came by accident, and only if no host had survived.
To keep it, scopes needed their own words, their own watch of hosts, their own calls of `decide` and their hosts' files: about 600 lines. And a site that was off while the cluster began an era would have had no time for 17 minutes, where the default of 0.6.0 has it at once.

So one kind of run is out of order now that was in order at level 4. A scope goes on in a cut through a new era of the cluster, that era begins more than about 12 s behind the scope's time, and most of the scope's voters then lose both their memory and their disks.
With the disks kept, it is in order however far behind the era began.
The reviews later added the *setback*: the wait grows by as much of its lead as the new era has lost. That covers this run wherever the cluster's own disks still show the last era.
A reader of the changed tests points out that the assumption now also covers a restore of the cluster's disks, which is more than the issue's words.

## The step from level 4

Its spans have no expiry, and may lie any distance from the cluster's time. Three ways were weighed on paper.

| way | verdict |
| --- | --- |
| Rise only once every scope has reported that it is near | A scope that is cut off just after its report goes on with no lease for hours. So the far case is needed anyway. |
| Forbid resumes for 17 minutes after the step | A span that is renewed keeps its best edges, and an edge from level 4 may stay the best for as long as the scope is far off. |
| **Mark each scope until a tie shows it within the offset** | A tie bounds all earlier pins, so they are base pins from then on. It takes a second in the usual case. |

A steerer goes by a mark on its generation and not by the roster's level, since it can be handed a generation by a rival's join without ever seeing the roster.
I first put the mark in the list of voters. A late server of 0.6.0 could then decode no roster at all, and so never learnt that it needed upgrading. Now only joins are closed to it.

## What the model said

I changed `spec/leases` to these rules, and z3 proved the new invariant at the first try. Two planted faults of the old model no longer have a history: a fence that outlives its era, since there is none, and first pins that lie far off, since the limit of a resume binds all later pins.
The second rule stays, because the invariant needs it.

## What a reader found

[Another model attacked it](leases-attacked.md) before it was merged.

| find | mend |
| --- | --- |
| A wrong order of 1,383 s: a true `--down-for` gave credit to unreadable spans of an ended era, in a scope with no permit. | Such spans don't serve without a permit. The model had that rule, and the code had left it to the policy. |
| A site whose wall clocks had run an hour slow refused reads for an hour after a new era. I had taken the floor's lead over those clocks for a lead over the cluster. | The cluster says how much of its own lead the new era has lost. No scope's wall clock counts. |
| A resume after a rival's leases could leave the unbroken time too low. | It rises whenever lost frames are allowed for. |
| After level 4, one anchor with a higher era of its own stopped a term for good, and spans from that level could pass for near. | A scope follows the cluster's era, and reports nothing near while it is endless. |

## Wrong guesses

- I expected to need a second set of everything in the servers. `OwnLease` wraps `OwnTime` in 50 lines, and the hosts' vote is the old one with an expiry in each entry.
- I meant to let a count outlive its term, so that a change of steerer wouldn't begin the wait again. It is sound within one generation. Across two it needs every roll call to reset the voters, before the new steerer knows whether it can inherit. I left it.
  Half of the swarm's first refusals had a simpler cause: a change of voters ended by itself 4 s into the wait. It now waits for the frame.
- A scope that had strayed in a cut would have asked the cluster for an offset as large as its distance. The padding never falls, so every later resume would have been that wide. It now asks for what a centered pin needs.
