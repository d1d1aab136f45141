# Crowds between continents

## The problem

We simulated 250,000 hosts on 96 small servers, in twelve sites on three continents, at feature level 4. The cluster's scope is 55 ms wide there, and a site's should stay
under 1.4. At 203686de it met all seven of its limits with a hundredth of the hosts, and one at full size. No read was wrong.

1. The cold crowd left hosts at 20 to 40 ms.
2. In sound sites a few hosts widened at the drift bound for 10 to 18 s, to between 4.6 and 6.5 ms.
3. The hosts of a lost site reached 8.9 ms in their region's scope.

**We found six missing rules, and they don't meet the target.** They mend small slices, and gain nothing clear in a large one. This entry was written before any was merged.

A full run takes 53 minutes, so we cut slices. A loaded site has four servers and half of its hosts, and far sites have ten hosts, to keep the geography.
All widths are the widest half-width of any host, in ms, from one seed. *Before* is the code just after 22256149.

## What the slices showed

Four of the rules have one cause: a host held the cluster's width to thresholds that were meant for 5 ms. They leave out the geography beyond 3.75 ms.

| what hosts did | the rule | before | after |
| --- | --- | --- | --- |
| A span over 5 ms under a pace was taken for a queue. So every host waited 8 s, and then read at any width. | The hold ignores that geography. | 15,000 hosts all read after 16.1 s, with the founding | 8.0 s |
| While the cluster's scope widens, the server asked least lately looks best. All hosts left the same ones, and queued for up to 50 ms at the rest. | Busy servers rank by their site's scope, and by the cluster's in proportion. | a cut-off site of 12,000 hosts, in its own scope: 2.28, with the first rule | 0.85, with the next rule too |
| The hop came from the cluster's span. It read 0.9 ms for a host at 2.0, and 7.4 for one at 1.5. | At home and under a pace, it comes from the site's. | late in a like cut, with all but this rule: 1.08 to 1.19 | 0.97 to 0.99 |
| A move had to gain an eighth of the whole width. That is 14 ms, and lacking the region counts for 10. | The eighth ignores that geography. | 3,646 of 12,000 guests stayed outside their region | none after 11 s, with the next rule too |
| A guest left its region for one queued reply. | A paced guest keeps to its region while that gives time. | the region's scope: 7.3 and growing | 5.3 at most |
| A paced guest asked one contact a round, and one that had offered better waited behind six. | It goes first. | 5.3 | 3.9, and 4.2 in a later build |

Each rule has a test that fails without it. We first ranked by the site's scope without a pace too. A half-broken site was then at 4.52 ms after its heal, where 4.5 is allowed.
Idle servers can bear a herd, so their hosts should take the narrowest.

## The large slice

All 96 servers and all faults, with 104,000 hosts in four full sites. It takes 18 minutes.

| | limit | before | with the rules |
| --- | --- | --- | --- |
| limits held | 7 | 2 | 2 |
| seconds until all have read | | 23.5 | 20.4 |
| a site's scope in the 2 s after that | none | 2.2 | **81** |
| a surviving site's scope from then on | 1.4 | 4.1 | **4.9** |
| a sound region's | 1.7 | 2.3 | **3.1** |
| the region's that loses a site | 2.5 | 242, but see below | 5.8 |
| the peak, in thousands of requests a second | | 427 | 310 |

One run of each can't tell whether the bold figures are the rules' cost or luck. The 81 ms may be a hold that ran out after its 8 s. We did not trace it.

## Wrong guesses

- We thought that hosts of sound sites left them. In the slices none did after its start: the wide ones were at home, behind queues.
- We thought that one full site and a dead steerer would show the second fault. With 22,000 hosts on eight servers, the widest was 1.0 ms, and 1.4 at 203686de.
  So the herd is a cause of that fault, and we have not shown that it is the cause at full size.

## What is left

**Hosts stay in step at the longest silence.** A lost site's hosts fill their neighbours' interfaces for a second. The pace then passes 2.5 s, where the cap on a gap removes most of its spread.
The wave came back every 2.5 s for at least 10 s, and the same hosts met its queue each time. The neighbours reach 3.1 to 3.9 ms, with or without the rules.

| trial, not kept | the neighbours' widest, against 3.09 | why not |
| --- | --- | --- |
| After a queued round, return in 0.4 to 1 periods | 2.78 | It adds load under a lasting overload, which we did not measure |
| Pad a short round trip to no more than twice the unloaded one. Queues raise the least, so the first good exchange after them is wasted | 2.78 | It weakens the guard against [a host's own jump](a-hosts-own-jump.md) |

**One full site misses the limit with no fault.** With 30,000 hosts, and all 96 servers running, it is at 1.5 to 2.0 ms, with or without those trials. Its pace is near the longest silence.
As hosts saw it, one of its eight servers became an anchor and ceased to be one every few seconds. We don't know why.

**A scope that is founded under a crowd can start wide.** In one large run a region began at 243 ms, and narrowed by 0.2 ms a second. In a slice of 63,000 hosts, Asia began at 68 ms
and the rest at 32 to 40, with or without the rules. We take it that the first frames are made while servers' packets queue behind the hosts'. That is not traced.

The rules showed no clear gain in the large slice, so they are only [a patch](crowds-between-continents.patch).
