# The target's last limits

Every figure is simulated, and is in ms. It is the widest half-width of any host, unless it is called a headline. Differences under 0.1 are mostly noise.

## The problem

[The widest host](the-widest-host.md) left the target's misses untraced. And two scenarios of the study of scale had gone just over their limits: a lost site with 2,080 hosts a server (*lost*, with a headline of 3.6), and with 5,000 (*packed*, 4.8).

46b849f7 held all seven of the target's limits on seeds 70101 to 70103, so those showed nothing. We cut out New Jersey at full size, with its faults closer together: three servers die at 4 s and return at 11, and Mahwah's all die at 15.
That takes two minutes of one core. Each host kept its last six rounds, and printed them when it grew too wide.

## Two rules for dead servers

| what the histories showed | the rule |
| --- | --- |
| A host had waited 80 ms in the start's queues for replies without time. Only replies with time told it that a queue had gone, so it kept timeouts of 300 ms. One round with three dead servers then took a second | Any reply that is four times quicker ends that patience |
| A host whose round met the last reply of a dying site had no round that was wholly silent. It left a pace later than the others. A host or two of 24,000 meet that | A paced site fails once four servers are silent and too few others gave time |

| New Jersey, seeds 70401 and 70402 | sites, 1.4 | region, 1.7 | guests, 2.5 |
| --- | --- | --- | --- |
| all rules | 1.32, 1.31 | 1.59, 1.52 | 2.25, 2.22 |
| without the first | 1.38, 1.35 | 1.67, 1.61 | 2.19, 2.12 |
| without the second | 1.29, 1.29 | 1.59, 1.52 | 2.16, 2.45 |

Each acts on a few hosts, so the gains are small and don't show on every seed. A unit test fails without each.

## Guests

With [a mark of their own](pacing-on-machines.md#a-mark-for-guests), guests left "the way there" out of their hops. A new guest has one exchange to measure that by, and it has met the queue of all the others.
So the widest guests took their whole hop for the way, and waited a full pace. [The machines](pacing-on-machines.md#the-guests-mark-goes) found no gain in that mark either, so it is gone.

But guests that retry more can tip *packed* over: the interfaces stay full for 3 s, and the headline passes 5.4. Two small rules lie between those.
A guest may come an eighth of a period early in the hope of a luckier round trip. And a server whose network is nine tenths full raises its mark by a whole period's drift.

| headlines on seeds 70401 and 70402, which we had not tuned on | *lost*, 3.6 | *packed*, 4.8 |
| --- | --- | --- |
| all rules | 3.55, 3.59 | 4.62, **4.92** |
| with the guests' own mark | **3.66, 3.71** | **4.85,** 4.77 |
| without the eighth | 3.59, 3.60 | 4.36, 4.70 |
| without the higher mark | | 4.74, **4.80** |

So the eighth is a trade: it gains 0.02 on *lost*, and costs *packed* 0.2. On the seeds that we tuned on, *lost* had 3.61 and 3.63 without it, and 3.55 to 3.56 with it. The higher mark's gain is not shown here. On those seeds *packed* had 4.51 to 4.54 with both, and 4.60 to 4.83 with neither. But those builds also differ by rules of the next table.
Both scenarios passed on seeds 70501 to 70503.

| tried, on seeds 70111 to 70115 | *lost* | *packed* | why not |
| --- | --- | --- | --- |
| The guests' mark is the median of their whole hops | 3.57 | 5.44 | It starts low, so all retry at once |
| That, and no host trusts its first round trips as the least | 3.54 | 5.54 | |
| [One mark, which guests move too](pacing-on-machines.one-mark.patch), with the next two rules | 3.51 to 3.58 | 4.24 to 4.36 | Guests raised the mark of the site's own hosts. New Jersey's sites reached 1.37 to 1.59 |
| A mark that rises with the square of the load | | about 0.5 less | It is higher from 75% of the capacity on, which cost New Jersey 0.1 |
| No third request unless the quickest reply would gain half a period | | 4.4, for 5.5, beside guests that retry freely | Hosts that all grow jittery at once then sent too many requests for a unit test. Two milder forms gained little |
| No gap spreads past what the host tolerates | no gain | no gain | New Jersey had 1.26 to 1.42, against 1.31 to 1.38 |

## The earlier rules, one at a time

Each row leaves one rule of [the widest host](the-widest-host.md#what-they-had-met) or of [the machines](pacing-on-machines.md#the-retries) out. The build is 46b849f7 with this entry's rules, and the seeds are 70401 and 70402.

| slice and limit | left out | widest |
| --- | --- | --- |
| `three-servers-lost`, 1.4 | none | 1.31, 1.26 |
| | the smaller rise of the mark | 1.42, 1.41 |
| | the latest round's marks and paces | 3.31, 1.31 |
| | the request to another server | 1.26, 1.31 |
| | the longer queue | 1.23, 1.26 |
| | forgetting a queue | 1.27, 1.28 |
| | retries without doubling | 1.26, 1.29 |
| | the free probe | 1.31, 1.26: the same runs |
| `cold-crowd`, 1.4 | none | 1.22, 1.22 |
| | the queue's own draw | 21, 19 |
| | the far seed's list | 42, 2.1 |
| | each exchange as the first | 1.28, 1.20 |
| | the pace of servers without time | 1.27, 1.21 |
| | no handback at once | 1.21, 1.20 |
| `guests`, 2.5 | none | 2.31, 2.10 |
| | two contacts | 2.39, 2.44 |

Four rules gain on both seeds: the smaller rise, the draw, the far seed's list and the two contacts. The others show nothing on these slices now, though four of them did in the earlier table. Later rules may cover for them.
The 3.31 may be chance, since a run with all rules had 2.97 in the same second, as the last section says.
Five rules need the whole target to show, and were not measured: each host's tour of the seeds, the declined offer, the shared capacity, the steerer's post, and a region's crowded sites.

## The whole target

| 4e8cf64e, on seed | 70301 | 70302 | 70303 | 70304 | 70305 |
| --- | --- | --- | --- | --- | --- |
| surviving sites, 1.4 | **1.46** | **1.52** | 1.37 | **1.60** | **1.62** |
| New Jersey, 1.7 | 1.61 | **1.74** | 1.70 | 1.65 | **1.72** |
| the same without Mahwah's servers, 2.5 | 2.34 | 2.20 | 2.46 | 2.41 | 2.22 |
| limits held | 6 | 5 | 7 | 6 | 5 |

That is worse than 46b849f7's three seeds, so we played its first 4 s on three of these. It had 1.25, 1.52 and 1.42 on 70301, 70302 and 70304, where the new code has 1.46, 1.52 and 1.60.
So the miss is older than this entry, and we had picked no failing seed to trace. Three runs can't rule out that these rules add to it.

The study's eight scenarios of scale passed on seeds 70501 to 70503. Of its seven slices, 4, 6 and 6 did.

## What is left

We traced these too late to change the release.

- **Osaka, in the first 4 s,** is every miss of the first limit. Its servers meet the start's rush only briefly. Some of them name no pace during it, and then one of 2 to 6 s while their interfaces are a quarter full, until about 2 s after all hosts have read.
  The gauges show that much. A guess is that they cut their capacity for hosts' late reports of the rush, and to the load of the lull that follows it.
- **Carteret, 4 s after it loses three servers.** On 70302 other servers' packets came in a burst, and took the five interfaces to 75 to 86%. The widest hosts came one pace later.
- **`dense-site` reaches 1.00 against its 0.5,** and 0.98 at 46b849f7. About a hundred hosts keep the pace of 2.5 s that a server named while it had no time, though the servers that they now ask name none.
  With [a patch](the-last-limits.stale-pace.patch), it passes with 0.34.
- **`guests` reached 3.48 on seed 70501,** as at 46b849f7. Hosts that had one of four servers down as failed asked only three, and so needed three rounds to give up on the site. [A patch](the-last-limits.failed-servers.patch) gives 2.16 there.
- **`three-servers-lost` reached 2.97 on that seed.** One host had five live servers down as failed, and its other three died. It then tried one dead server a round. 46b849f7 did not meet that on this seed, and the patch doesn't mend it.
- **`cut-off-crowd` has 1.01 to 1.05 against 1.0,** on four seeds. About 4 s after the cut its load rises, and the pace grows by a fifth. That is probably the hosts' search for frames.
- **The steerer's peaks** of 8,000 to 10,000 packets a second come from fetches of the configuration, at the start. Heartbeats and their answers are 3,500 of the calm 5,300.

Neither patch has a test, or has been through the swarm. `day.toml` and `million.toml` were not played to their ends. The other simulated benchmarks of `bench/scenarios` pass.

## On 29 machines, in turn with 0.6.0

[The method](../docs/performance/machines.md#one-crowded-site) is the manual's, with 0.6.0 at feature level 4.

| hosts a server | release | median read | before the site is lost | after | the median machine's widest host, after |
| --- | --- | --- | --- | --- | --- |
| 400 | 0.6.0 | 1.79, 1.74, 2.07 | 3.11, 3.75, 4.82 | 4.47, 3.78, 4.88 | 2.29, 1.65, 2.62 |
| | 0.7.0 | 2.16, 1.45, 1.52 | 4.69, 2.92, 3.31 | 2.47, 3.09, 3.60 | 1.64, 1.46, 2.01 |
| 5,000 | 0.6.0 | 3.15, 3.70, 2.80 | 8.59, 8.68, 8.09 | 6.95, 7.37, 6.52 | 4.58, 3.61, 3.18 |
| | 0.7.0 | 2.66, 3.31, 2.75 | 6.95, 6.95, 4.95 | 4.02, 6.57, 7.45 | 2.88, 3.90, 4.12 |

With 400 hosts a server, up to 6, 9 and 30% of 0.7.0's hosts left a sound site, and under 1% of 0.6.0's. That regression is not traced.
