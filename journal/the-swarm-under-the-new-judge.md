# The swarm under the new judge

Recovery, the hosts' vote, the judge and the swarm's draws all changed at once. Each change had passed some thousands
of seeds by itself. This entry asks what their sum broke. A seed is called *old* here if 0.4.0 (2d9f6db) does the same
on the saved scenario, which needs `network_limit` and `unmasked_sites` taken out. Without the second key a voter gives
time, so scenarios with voters can't be compared.

## Counts

| commit | seeds | failed a check of safety | failed otherwise |
| --- | --- | --- | --- |
| 38b3a5a7 | 10,000 from 150,000,001 | 1, of growth | 24 |
| 9ea2e812, with the two fixes below | 7,000 from 150,010,001 | 0 | 12 |

The first run held 121 simulated hours, 84,891 faults, 16,588 takeovers and 509 million reads. No read was out of
order. The known defects showed in 318 seeds (`cut-off-scope`), 80 (`host-stays-away`), 31 (`half-broken-site`) and 1
(`liar-in-a-pair`). Below, the seeds of both runs go without their first digits: 3630 is 150,003,630. Only the section on earlier seeds has others.

## A frozen host tested its old span seconds late

Seed 3630: a site is frozen for 300 ms, and cut off for a second more. A host grew from 0.103 to 0.137 ms in one
instant, 4.8 s after the last fault.

The host had covered the step, and set its earlier span aside to be tested. Its servers were 150 ms wide, which
tests nothing. At 2.7 s they were narrow again, and so was the host, but it reported no jump until 7.04 s. Only
`Keeper::tally` judges the span that is set aside, and that takes two answers of one round. On a jittery LAN a calm
host asks one server a round, and narrows through `Keeper::add`. So the freeze came out when some round happened to
ask two. The host then dropped a sound span, and each answer of its probation could widen it.

The growth is harmless. The delay is not: the doubtful window came as late, and a reboot meanwhile would have lost it.

A host with a span set aside is now not calm, so it asks two. `windows/frozen-hosts-on-a-jittery-lan` has 20 such hosts:

| | seeds of 20 that fail |
| --- | --- |
| 0.4.0 | 13 |
| before | 12 |
| after | 0 |

I first ran the seed's own scenario on 0.4.0, saw 0 failures in 40 against 15, and took it for a regression. But without
`unmasked_sites` that is another cluster. Judging the old span in `add` as well was not tried: one answer may be a liar's.

## Seeds that had failed on the way

Several of these passed again before anyone had traced them. A seed that passes may only have moved, so each
scenario was played with many seeds, or on both sides of one commit.

| seed | what failed | whose | cause | now |
| --- | --- | --- | --- | --- |
| 475, 1111 | growth, after a site froze and was cut off | the judge's | See below. | 475: 56 of 60 seeds before 5051e667, 0 of 200 at 38b3a5a7 |
| 533, 1701, 1851 | no frame and no named wait for 3.5 to 3.8 s, on restored disks | regression | While the servers gave hosts of a later era 3 s to reach them, `status` hid the wait for an era. | All three fail at the parent of 28a0f756, and pass with it. 0 of 16, 8 and 16 seeds |
| 273 | wide after half of four servers restarted, beside a cut | regression | Credit now takes the votes of the processes that kept running, and an election could end before the last had come. | 8 of 48 seeds at the parent of 5c517d55, 0 of 48 at 9ea2e812 |
| 885 | a region's scope past the network's limit | old | The site that links two others stops. | open, `lost-site-widens-the-scopes-of-others` |
| 4843 | no final width to judge | the judge's | The operator unmasks a voter's site, but the last second counted only hosts that the scenario's own settings bind. | mended, `voter-survives-and-is-unmasked` |
| 3529, 3778 | the same | the draw's | The operator begins an era 3.5 s after the last fault, reads are bound 3 s later, and the run ends after 6 to 7. | 3778 passes with 2 s more. Not changed |
| 5911 | wide for good after a freeze | the draw's, with voters | The only site that gives time freezes. A voter is no source, so the step stays covered. | open, `only-timed-site-freezes-beside-a-voter` |

In 475 the host rightly finds its freeze at its first narrow sync, just after the cut ends, and its probation lets the span grow. A fault of a host's own
counters excuses that until the host has been tested. Since d96fe8d3 the judge took a host for tested once it reached a majority,
even of servers that had frozen with it. 4ec6dbb1 ended that, and without its one condition 16 of 20 seeds fail again. 1111 has the same faults and the same failure. It was not traced apart.

3778 also shows what no credit costs. Five of seven processes are down for 15 s at a `refuse_ms` of 4, and the era ends. 0.4.0 went on.

## The other fresh seeds

| seeds | cause | whose |
| --- | --- | --- |
| 721, 3285, 7349 | as 4843 | the judge's, mended |
| 4805 | as 3778 | the draw's |
| 996 | as 5911. Three hosts elsewhere have the time, but they are not half of all | open |
| 4727 | No era begins. See below. | regression, open: `backup-of-an-eras-first-frame` |
| 2600 | A server is paused, its only peer restarts, and the voter stays. Two of three processes ran all along, but one missed the election, so the gap gets no credit. | regression that follows from the rule on credit, open: `paused-server-returns-after-the-election` |
| 9702 | `recover` in a cut-off site gives up three voters. Spans then stay as wide as they had grown, as the manual says. The judge allows that only after a `kill`. | the judge's, not changed |
| 3875, 4442, 6041, 9804 | as 885. The widths are those of 0.4.0 | old |
| 6793, 1004, 3909 | A scope that lost its time starts at the cluster's width plus D, as designed, and the judge allows less. Over ten seeds each, the widest server ends within 2 ms of 0.4.0's | old, open: `region-that-comes-back-starts-wide` |
| 5717 | Both servers reboot for 5 s, and hosts end up 2 ms past the limit. The widest server is 3 ms wider than in 0.4.0, which gave credit. | not traced further |
| 3118, 4638, 5237, 5396, 5408, 6746 | Reads of the first 0.1 s or so are past the network's limit. In 3118 the era is 0.1 s old, and its first pins are 3.9 ms wide. The rule allows 3 s, but the judge binds from the first reading. The others only look alike. | the judge's, not changed |
| 8053, 9170 | A calm stretch, 12 and 2.1 times as wide as allowed. In 8053 a voter's hosts are as wide as the site with the shortest round trip makes them, and a farther one has a floor. | not traced further |
| 12111, 12673 | as 4727 | regression, open |
| 11927, 16617 | as 3778 | the draw's |
| 10463 | Three of four servers' counters jump by 132 ms, and half of the hosts sleep. Spans stay that wide. 8 of 16 seeds, as in 0.4.0 | old |
| 13704, 15630, 15302 | The first two have the faults of 885, and the last those of 9702. | not traced apart |
| 13215, 14672, 14786, 15626 | Widths. The first has no fault but of UTC, and is 2% past its limit. In the last, two sites reboot beside a cut. | not traced |

### A backup of an era's first frame

In 4727 the backups hold an era's first frame and no span, which a server saves only at its next tick. Without a span the
wall clocks can't be trusted, so `--trust-wall-clocks` is refused. 0.4.0 refused it too, but `--no-host-survived` then
began an era 18.5 minutes ahead of the date. Now the servers wait.

I suspected the rarer saves of the horizon, and so a window of 10 s. It is one frame. In 42 runs, the word was refused for
14 of the 15 backups that were taken within 52 ms of the era's start, and for none of the 27 from 68 ms on. Saving the span with the first frame would close it, but the pin is not yet
committed then. It costs only time, and stays open.

## What was left alone

Several kinds above are failures of the judge or the draw, and each would go with an allowance or a longer run. None was
added, since an allowance could also hide a defect. So about two seeds in 1,000 still fail.
