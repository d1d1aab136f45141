# A judge that a user could state

## The problem

[The first leeway](leeway.md) worked out what each fault forces on this design, and grew with every failing seed, to 850
lines. It knew of seats, saved horizons and wall steps, so it was a second copy of the product, and excused whatever the
product did. A review of 4,000 seeds found that it excused any width, even a refusal, for 14% of the reads in the
cluster's scope and 24% in narrower ones. Only 6% needed an excuse. It also counted a refusal as a width of 250 ms less
the leeway, so reports of "223 ms" were refusals.

## Options

| option | verdict |
| --- | --- |
| Keep the model, and prune it | Each rule had been added to pass a seed, and nothing would stop the next. Not built |
| Judge only quiet time | The review's sketch. It sees nothing during a steerer's crash, which is promise 2 |
| Call a server steered if the product has sent it frames | A product that stalls then excuses itself. Not built |
| **Quiet time, and hosts whose servers no fault has hit** | Built, in under 200 lines. [The rule](../docs/internals/simulator.md#leeway) |

The judge takes four facts from the run: whether `status` names a wait, which sites are declared unmasked, when an era
begins, and when the last frame committed. A named wait could excuse itself, so it counts only after a server has lost a
clock or a disk, and every run must end settled.

Once a node or a link stays unsound for 3 s after its fault, no routing is left to model. An isolated server is a
targeted one, and all that remains is a count for each site and a walk over five sites.

Over 5,000 seeds the rule bound 65% of the reads in a scope that was owed, and 0.18% of those needed exception 2.
`status` named a command or a wait for 7% of the simulated time.

## What we tried within the rule

| step | result |
| --- | --- |
| One allowance for the whole cluster | A site that stays down gives every host the drift over that time, which is just what a slow server does to its hosts. Now each site has its own |
| Exception 2 after any lost majority, as its words allow | It would pass a product that gives no credit for a gap. So once the faults are over, it needs a lost clock, disk or member |
| Bind a host only through its own site | It can't see a host that stays with a site of one usable server. Binding through any site found that in several of the first 4,000 seeds |
| Take the allowance off calm widths | 14 of 1,500 seeds failed, most for one reason. A site's scope starts again at the *cluster's* width plus D, which is within the limit and far from calm. Such reads no longer count as calm |
| The operator tries `--trust-hosts`, and then `--no-host-survived` | The second may be false. The operator now runs what `status` names, and only if it is true |

## What it no longer sees

We played 20 planted bugs against the regression files that use the leeway, with 26 seeds each. The plain judge caught 12.
The old one caught five of the other eight on the same product. Four of those leave a calm width a few times too wide after
a loss, inside exception 2. The fifth stalls frames while faults hit a majority. With no leeway at all, the five files
catch them again. Three now run so, and unit tests have replaced the other two. In the swarm, such a fault would pass.

## Our wrong guesses

- We took a host that can't read for one that has not survived. After a step of its wall clock it may refuse reads and
  still hold a span, and `recover` rightly refused the operator each time.
- A host whose clocks had all jumped lost its excuse 3 s after the fault, though no server had the time to tell it. That
  gave one seed of 3,000 with reads out of order, which was the judge's error. Its excuse now lasts until some server could.
- We drew up to two eras that a backup had missed. A new era allows for one, so the draws do too.

## Wider draws

The old draws kept a liar's peers running, and had no frozen machine, no slow server and no site of over five hosts. They
needed a few new words in scenarios: `freeze`, `lag`, `isolate` with `from`, `recover` with `site`, and the targets
`others@`, `rack@` and `frozen`. A freeze is a fault of its own, and no pair of jumps, since the judge must not take its
host for one that can't know.

| product | seeds | failed | of those, by a wrong span or two epochs at once |
| --- | --- | --- | --- |
| two sources, before the changes for wall steps and old eras | 1,500 | 217 | 190 |
| with those | 5,000 | 128 | 23 |

Of the 128, 59 were a `recover` that left no site able to give time, while `status` said nothing. 22 were a hasty
`recover` that was accepted, and 18 a slow or half cut off server. One was a disproved floor that a restarted server used
again. None of these got an exception.

400 seeds took 168 s of CPU where the old draws took 143, run side by side. We then thinned the largest clusters.

## What 100,000 seeds said of the judge

Of 88 seeds that were too wide, over a third were the judge's errors. We minimised all of them before reading any, and they fell into
few kinds. Each term below is what no design with two sources could beat. An independent review narrowed two of them.

| seeds | what we saw | the term |
| --- | --- | --- |
| about 25 | Every server rebooted, and the hosts that kept the time were 16 ms away. Their spans were 8 ms wider than the server's had been, and handing them back added 8 more. | A site with under three sound hosts may start higher by the longest round trip, or by half of it while another site serves. We first gave it to every site if any was short of hosts. |
| 5 | The allowance vanished in the middle of an outage. | A bug. A rebooted steerer knows of no era, and the judge took that for a new one. |
| 1 | A new region started at 2.6 ms, after a lag had widened the pins for 15 s. | D follows the widest pins and never falls. We first let the judge's D rise through calm time too, which would have passed a D that crept up for no reason. |
| 2, in the next run | 40 s after a lost majority, two survivors were each 12.7 ms wide, with centers 10 ms apart. | Either may lie, so hosts take the outer edges. After `recover`, the drift is ρ more than the bound. |
| 3, in the next run | `recover` left a site with no server. | Its hosts are allowed the hop to another. |

The leeway had grown to 224 lines. Keeping a running excess for each site, in place of working it out at each read, made room for these in 199.

We did not add "half of any jump that nobody could test", which would pass the last two seeds. Liars inside outages are
drawn with jumps of up to an hour, so it would excuse any width in just the runs that test for them.
