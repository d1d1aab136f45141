# Base spans and leases

The design is [spec/leases.md](../spec/leases.md). This entry is about how it got its shape, before any of it was built. [Building base pins](building-base-pins.md) goes on from there.

## The problem

0.6.0 has two designs for the time of a site or region, and neither will do. These figures are from the studies of 0.6.0, whose authors were models.

| in a site's scope | level 3, the default | level 4 |
| --- | --- | --- |
| cut off | widens, and refuses after 12 minutes | 0.13 ms for hours |
| after a power cut | 0.11 ms at once | 34 ms, or 17 minutes with no time |
| 250,000 hosts, with trial rules for load | 1 of 7 limits | 5 to 7 |

A dead site looks like one that is cut off and steering, and its unheard hosts may coast for 12 minutes. The studies tried four ways out.

| design | result | verdict |
| --- | --- | --- |
| A tether on the voters' disks | Simulated: 0.9 ms after a power cut. With restored disks, 5 of 12 runs are out of order | No: it trusts disks |
| A: a lease on every narrower span | Simulated: 0.13 ms after 9 s, and 0 of 600 runs out of order. But a host that is cut off for 30 s refuses for 27 | No: ordinary faults refuse reads that now only widen |
| B: level 3, and a leased overlay in cuts | Modelled in part. Nearest to level 3 in ordinary faults | No: two protocols, one of which runs only in disasters |
| **C: own steerers, base pins and leased pins** | Modelled in part. Wider than level 3 just after a power cut | **Yes** |

C's model left out eras, births, regions and changes of region, and its search was hashed: 166 million states for three frames.

## What changed from the study's C

| the study's rule | what was wrong | now |
| --- | --- | --- |
| A base pin needs a wider span whose *basis* is under 10 s old. | A basis is a horizon, which one wide pin can put far ahead. So it doesn't show that a frame is recent. | Permits go by a *mark*, a lower edge that two servers bear out. Leases use the same. |
| A birth may take any pin inside the cluster's span, while the scope has no offset. | A point inside one anchor's span need not be inside another's earlier one, which an unheard host may hold. And a steerer that dies just after the grant leaves the scope wide. | No base pin exists without a permit, and the cluster's frame that first gives one carries the first pins. |
| A site widens against its region, with an offset of its own. | The study didn't say who keeps that offset. If it never falls, each restart of most servers adds to it for good. If the region has no time, neither has the site. | A *tether*, which the scope asks for and can give up. A gap deletes its bound, and a tie restores that 10 s later. |
| A lone site between continents returns at 266 ms, and refuses for two minutes. | Its offset was twice the cluster's half-width. | The same tether, to the cluster: 156 + 55.8 ms by computation, against level 3's measured 211. |
| Hosts hand back base spans only. | Then two servers that reboot for 5 s, 13 minutes into a cut, have nothing to start from. That case is why the lease is 10 s. | They hand back both. |
| Leased spans merge only while both are live, and a lapsed one serves if its expiry is above every resume. | Nothing, but voters would have to carry that line. | Runs have names. That is what level 4's eras already do, in the code and in `scopes.pml`. |
| With no lead in this era, saved floors and the date give the fence. | With a wait of 10 s, this tolerates less error in the wall clocks than level 4 does, which is a new assumption. And a birth needs no tokens, so the old run could go on beside it. | Level 4's wait or word, and then a claim that closes the old run. |

## What the models found

The first model kept every frame, and searched all histories of a few steps over real numbers, with z3. It found four wrong orders in my first draft, each within a minute.

1. **A steerer resumed twice in one term,** with a padding that it had read before its own frames. So the permit must be later than those too.
2. **A gap raised the offset up to the upper edge, and frames then raised it again from the lower.** A second gap, from an older disk, allowed for only one of the two.
3. **A gap granted what it had only allowed for.** Disks from long ago gave an offset of 125 ms, and a run 56 ms ahead used it. A later restore from *newer* disks of the first history padded by 43.
   So the offset and the padding are two numbers. Level 3 has one, and its check allows the same history. Its policy leans each scope toward the cluster's center, so I don't expect a run that shows it; I didn't try.
4. **A resume by a tether began far from cluster time,** since a region's base span may be seconds wide. That broke the least lead, and put a new era's reads below the last one's. First pins now have an outer limit.

That search took 80 s for four steps, and the histories that matter have seven or more. So I rewrote the model to keep only the best edges, and looked for an invariant.
Induction takes 5 s and holds for any length. It found no further hole. Planted faults are listed with their steps, and z3 finds the times, so each is a real wrong answer and not just a failed proof.

Spin would have needed small integers for times, and its searches of this design never finished without hashing.

## What a reviewer found

Another model attacked the text and mutated the model. It found five wrong orders, all in what the model left out or took as given.

| wrong order | mend |
| --- | --- |
| A name was new if its first voters were saved in this era. A cluster on the disks from `init` saves every scope's "first" voters again, and a site was born 30 s below its reads. The model had new names only at its start. | Only `found` or an operator's change makes a name new, until the next gap. The model has that step now. |
| Only hosts with live leases voted. After the servers' reboot of 30 s, three hosts that had been frozen for 25 s were the only voters. | Lapsed spans vote too. |
| At `refuse_ms = 1`, the wait before a closing claim is 4 s, and a lease 10. | It waits for both. The reviewer proved the result at that limit too, and at the highest rates. |
| The text raised a new era by three refusal limits, and the model by a permit's 10 s as well. | The text says both. |
| The wait after an upgrade from level 4 had no start, and a cut-off site may steer unleased for hours. | It counts from the scope's first leased claim. |

It also found that a site would give up its tether while its region waited out a fence, and return at 266 ms after all; that nothing made sites wait for their region's birth; that one dead server of 0.6.0 stalled the upgrade;
and that a site whose hosts had coasted for five minutes came back wider than one that had lost them. Those are mended in the text. Nobody has attacked the mends.

## Do calm pins need widening?

[A patch](base-spans-and-leases.needs.patch) to level 4 prints, for each pin, the offset that it would need: how far its edges lie inside the wider span's.
Three sites of three servers, two of them in a region and 1 ms apart; 100 ppm of drift that flips; 120 s; three seeds each. The offset is level 3's, twice the cluster's half-width and 0.5 ms. All figures are in ms, and the worst of the seeds.

| round trip to the third site | offset | most needed | its fastest rise in a second | a site's need against its region |
| --- | --- | --- | --- | --- |
| 1 | 1.07 | 0.31 | 0.04 | 0.30 |
| 16 | 8.57 | 4.06 | 0.04 | 0.30 |
| 16, with 1 ms of jitter | 8.68 | 4.18 | 0.14 | 0.36 |
| 220 | 110.7 | 55.2 | 0.11 | 0.32 |
| 16, and the cluster's steerer is killed | 8.57 | 4.16 | 0.09 | 0.35 |
| 220, likewise | 110.7 | 55.4 | 0.33 | 0.36 |
| 16, with 60% loss | 8.58 | 4.39 | 0.27 | 0.31 |
| 16, and the third site dies | 8.57 | 4.07 | 0.06 | 0.30 |
| **16, slowed to 36** | 8.57 | **15.1** | 0.46 | 0.32 |

So calm pins never need widening, and a grant of the need plus 0.5 ms lasts for over a second of any of these faults. But a site whose distant links slow down passes the offset, and in step 1 would be 6.5 ms wide in its own scope.
Level 3's offset ignores slow sites on purpose. The new one must follow what scopes report, and rise at the drift bound and not at β.

## Options that lost

| option | why |
| --- | --- |
| No permits: let base pins widen with the cluster's span | They then outlast the cluster's wait for an era by the offset's worth, up to 500 s. |
| Let the voters commit an empty first frame, and the cluster grant the offset after | A steerer that dies between its first real claim and its pins still leaves the scope wide. |
| A narrow birth for a name that has had no permit for 17 minutes | A node that was cut off could intersect its old span with the new one. That takes an era for each scope's base spans, and rules for numbering those after a gap. A scope that is made after a gap now starts wide, as at level 3. |
| Treat a name as new if the saved roster never had it | An operator who restores a backup will make the lost region again, beside hosts that still hold its spans. |
| A new era at each resume | `order` calls stamps of two eras unrelated, so each power cut would split a site's ledger. Level 3 doesn't. |
| Credit for the time that a lone site was down, beyond the cluster's own | The cluster's new pin has that credit already, and the resume inherits it. |
| Replace dead voters of a region automatically | A saved change of voters must not be lost, so operators should know of each. |
| In step 1, end a change of voters by letting the old permits lapse | It would spare the operator's word, but leases need that word again. |

## A wrong guess

I hoped to make a lone site narrow at once. It can't be done without a new assumption. Before the outage, its time was known at the nearest other site to within half of the round trip, either way.
After it, that site's time is known here to the same. An unheard host may be at either end of the sum, so the half-width is the whole round trip: 220 ms, less 9 that a minute's outage earns. Level 3's 211 is that limit.
