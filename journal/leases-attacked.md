# Leases, attacked

[The model](../spec/leases.md) proves the rules for sound oscillators, with no operator and no upgrade. So someone who wrote none of the code read it for what the model leaves out, just before leases were merged.
This entry says what that found. It doesn't track the mends.

## What broke

| | result | shown by |
| --- | --- | --- |
| 1. A scope's `--down-for` revives an ended era | reads 1,383 s out of order | a simulation |
| 2. So does the cluster's, in 0.6.0 too | the same | a simulation |
| 3. Base pins keep edges from level 4 readable through the wait | reads up to 0.2 s out of order | reading only |
| 4. The floor's lead over wrong wall clocks is waited out in full | a site has no time for an hour, or for years | a simulation |
| 5. One anchor with a higher era from level 4 ends a scope's frames | no time until the term ends | reading only |
| 6. An era from level 4 with other rates is followed for ever | hosts have no time in that scope | reading only |
| 7. A term's second resume may not raise `unbroken_since` | a rival's lapsed spans serve again | reading only |
| 8. A scope is reported near at any distance | the wait can be too short while spans from level 4 last | reading only |

The simulator has no level 4 any more, so 3, 5, 6 and 8 couldn't be played. Half of the finds lie in that one step.

**1 and 2.** The argument says that a base span of an earlier era can't be read. But credit makes narrow pins of a span of any width.
Two servers are cut off at 2 s, and keep spans of era 1. The rest reboots with wall clocks that are half an hour ahead, begins era 2, and is read in it.
At 47 s it loses power, and at 460 s it returns on disks from era 1. A true word then brings era 1 back, 0.1 ms wide. With kept disks the run is in order, since the stored frame makes the two forget.
The runs with and without era 2 look alike to the servers. So credit from spans that are past the limit needs a permit of their era, or a word that the disks have missed none.

**3.** Frames of base pins go on during the wait, since they extend no lease. But they renew upper edges, and a lower edge from level 4 loses only 0.25 to 0.35 ms a second.
A scope that led by 0.3 to 0.5 s can therefore still be read after 17 minutes, and the resume steps below it. While a scope is endless, every frame must begin the count again.

**4.** A site's wall clocks are an hour slow, which harms nothing. All sites lose power, and those clocks are right after the boot. The floor now says that the site led by an hour.
The cluster and the site beside it were back within 35 s, and this one still refused at the end of the run, 370 s later. `--trust-wall-clocks` didn't lift that. The lead should be measured against the cluster's date.

**5.** A term follows the highest era that any one reply has shown. After the step nothing is renumbered, so a server that missed it sets an era that no later round has.

**6.** Such spans are not renumbered. If their number is the higher, the permit is dropped. The scope leases on, but a reply has no room for a lease of another era than the cluster's.

**7.** `all_base_` stays true if a rival leases between two resumes, and the term makes no frame between them.

**8.** A readable base span is within three refusal limits of cluster time only if all its edges come from base pins.

## What held

| suspicion | why it holds | checked by |
| --- | --- | --- |
| Jumps of two servers' counters shorten the count | The site resumed after the usual 11 s, with counters that ran four times too fast for 3.5 s | [a scenario](../tests/sim/faults/scopes/counters-jump-during-the-wait.toml) |
| An unmasked site's unreadable span revives an ended era, since `pins_a_site` takes it at any width | The policy calls that anchor unrelated. That is outside the argument, so the rule for 1 should cover it too | [a scenario](../tests/sim/faults/scopes/lone-server-keeps-an-ended-era.toml) |
| `--no-host-survived` skips the 10 s while a cut-off site's servers lease on | The word covers servers too, so it is false there | reading |
| A liar passes on an old expiry, or a new one with old time | An expiry is always some committed frame's, and each edge needs a sound span that is live | reading |
| A resume is never committed, and the next frame builds on it | That frame allows for any later token as lost frames, and begins the count again | reading |
| A stale token's count serves after a rival has leased | The resume can't be committed with it | reading |
| A leased edge enters a base span, a trail or a handback | Every result with a leased vote is marked, and the best edges are forgotten as a lease ends | reading |
| Lapsed hosts leave frozen ones the majority | They vote for any time | reading |
| A restored cluster uses an era's number twice | The number is at least the epoch, which follows the wall clock | reading |

Random scenarios found nothing. In each, a site or region strays in a cut, and most lose power, sleep or split at the heal while hosts survive unheard.
Up to seven more faults and a liar fall in the wait. 91 had one era, and in 67 more the rest of the cluster rebooted during the cut with its wall clocks from 3 s behind to 90 s ahead.
All kept order and rates, and both sites had their time at the end. No bug was planted to see what they can catch, and none of them has an operator's word.

UTC, the doubtful windows and the libraries of 0.6.0 were only skimmed.

## Wrong guesses

- I expected the count, and rival steerers around it, to be the weak part. Every wrong order came from a way to make an old span readable again.
- I took 1 for a fault of leases, until the same run without a scope failed on 0.6.0.
