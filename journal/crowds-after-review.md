# Crowds, after a review

A model that wrote none of [the new pacing](keeping-the-capacity.md) or [the table of health](the-health-of-a-site.md) traced what they had made worse.
All figures are simulated, one run each unless stated, in ms of half-width. It printed every round of a quarter of the hosts, and read the histories of the widest.

## The lost site

A cloud with 2,080 hosts a server loses a site. Each row adds to the one above. The middle rows have the same faults in 20 s, where the others take 30.

| | the lost site's headline | the other sites' |
| --- | --- | --- |
| before the new pacing and health | 3.63 for all | |
| with them | 5.52 | 3.9 to 4.1 |
| [a mark that doesn't collapse](bugs/load/the-mark-fell-to-nothing.md) | 4.04 | 2.9 to 3.4 |
| a guest's mark is the larger of the site's and the way there, not their sum, which counted a local hop twice | 3.74 | 2.8 to 3.3 |
| a host that races two sites doesn't wait for its turn | 3.57 | 2.8 to 3.4 |
| all, in the whole scenario | 3.60 | 2.8 to 3.3 |

That is level with the old figure. It still just misses the scenario's limits: 3.604 against 3.6, and a widest read of 4.08 against 4.
With 5,000 hosts a server the headline is 4.23. It had been 4.96, and then 6.09. The slice `guests` holds its three limits on seed 72, and `three-servers-lost` has 1.42 against 1.4 on seed 22, from 1.78.
On seeds that we had not used for this, the lost site has 3.65 (3.67 before the new pacing), and 4.28 with 5,000 hosts a server. `guests` holds again, with 2.497 against 2.5.
`three-servers-lost` has 1.47 on seed 23, and 1.74 against 1.7 in the region. `cold-crowd` still misses its limit.

**Wrong guesses.** Judging hops in the cluster's scope, and probing without turns, left 4.78: these hosts went by that scope already. Dropping the turns gained little until the marks were right.
A quarter of the hosts on servers four times as slow was no model of the scenario, since the servers' own packets then take much of each interface.

## 60,000 hosts reboot

The hosts came in a wave every 2.2 s, which filled the interfaces, with a lull between. A host that meets a long queue may not come early, so it waited a period, give or take a tenth, and met the same crowd.
**It now draws that gap from a range of about a period.**

| | seconds until all are narrow |
| --- | --- |
| before the new pacing | 10.7 |
| with it | 19.6; over 15 in a shorter run, as in the next three rows |
| without the longest pace for hosts that have no time, which was the suspect | over 15 |
| with the draw | 10.8 |
| and the mended mark | 6.9; 7.5 in the whole scenario |

Those drew from 31% to 125% of the period. We then took 50% to 150%, so that the mean load stays the same. Either range shrinks to end at the longest silence. That gave 7.4 in the whole scenario, and 7.6 on another seed.

## A restarted server

It knew no capacity, named no pace, and so drew its neighbours' hosts. **Servers now tell their capacity in replies to polls, and one that has none starts from its site's median.**

| option | verdict |
| --- | --- |
| Save it on disk | A new server or an empty disk has none, and a format changes. Not built |
| The site's steerer passes it on | Two messages change, and it fails without a steerer. Not built |
| Hosts keep the pace of any server that they know | The last paced server of a rolling restart looks like one weak server, and is left. Not built |
| The median of the site's other servers | Chosen. It takes two, and half of them, so that a few weak servers don't slow the strong |

Three of five servers restart in turn, beside 1,500 hosts. The widest on four seeds was 2.44, 1.94, 1.40 and 1.34 before, and is 1.43, 1.35, 1.31 and 1.30 with all of this entry's rules.

The cost: a stronger machine starts at its neighbours' capacity, and doubles that in two minutes at best. A site of two servers, or one that loses most of its servers at once, still has to find it again.
This has not run in the whole target, nor on real processes with several reply threads.

Guests still choose among their region's sites without regard to room. In the whole target they went to the one with restarted servers, which named no pace, so this rule may have removed the reason.

## What else we tried to break

- [A second fall of the capacity](bugs/load/second-collapse-is-excused.md) could leave a server with no pace. It is mostly mended.
- **Two spells of 20% loss, of half a second each and 3 to 25 s apart, pass for a full network.** In the unit test, the server names a pace of 620 ms, which takes four minutes to lapse. Spells of 1 s or 3 s leave nothing.
  We left that: the losses did come back with the load, and the cost is 0.15 ms of drift.
- The floods among the fault tests pass. By reading, every new gap is capped by the longest silence, so the watch before a recovery holds.
