# The record of clients for 0.7.0

A tester who had written none of the code, a model, checked the promises of the brief and the manual on real processes, with [these loads](../tests/record/README.md).
"Before" is 46b849f7. "After" is e99439f0, which has the first mends from [the attack on leases](breaking-0.7.0.md), and not the later ones.

**No read, id, commit wait, watermark, token, database commit, snapshot, verdict or duration was wrong.** The manual overstated four things, and some widths and deadlines were missed on starved cores.

## The promises

Counts are for the four long cuts, unless they say otherwise.

| promise | how it was checked | count | verdict |
| --- | --- | --- | --- |
| 1. Order, in every scope | each read against all that had ended | 66 million reads, and 176 million under random faults | held |
| The same for programs of 0.6.0 | a second recorder, built against it; a ledger that alternates both libraries; an agent of 0.6.0 | 36 million reads; 9.3 million compared across the two | held |
| One time within the rate limits, except at a resume | every span, on each side of the resume | the same reads | held |
| 2. Under 5 ms, also when a steerer is killed | every sampled read in the scopes inside the cut, and in all scopes outside it | 4.6 million | held in three cuts. On starved cores, 5.4 ms for a second |
| 2. Growth within the drift bound | each read against the host's last | all | held, but for [falling back on the base span](#what-the-manual-overstated) |
| 3. Refusal only past 250 ms | cluster time in the cut, and the old agent's scopes | refused after 712 to 720 s | held. Cluster time was under 5 ms within 3 s of the heal |
| 4. One epoch takes effect | the servers' events, under random faults and in short cuts | 635 elections, and over 390 takeovers in scopes | held |
| 5. Saved changes survive | `status` against what was acknowledged, under random faults | 103 changes of members | held |
| A scope keeps its timescale and era through a cut and a resume | the ledger, and `status` | 4 cuts | held |
| Ids, commit waits and the queue | each against all that had been acknowledged | 349,000 waits and 251,000 releases, and as many by 0.6.0 | held |
| Watermarks | the same | 351,000 | held |
| Remote reads | as reads; and one under 5 ms in each second of the cut | 460,000 | in order. Of 74,000 in the cut's scopes, 51 passed their 300 ms, 47 of those on starved cores |
| Tokens | chains over two hosts and a program with no agent | 66,000 | held. Six timed out on starved cores |
| Conversions | bounds against the spans before and after the stamp; none across the resume | 110,000 | held |
| PostgreSQL on a leased scope | two servers, one with early release, both crashed by the power cut: no commit refused, lost or out of order; no snapshot changed or incomplete | 292,000 commits and 7,500 snapshots | held |
| Doubtful windows and `order` | a host jumps 60 ms, before and after cluster time is refused; lists are taken inside the cut | 604,000 events | contradicted without the lists, and never with them |
| The same around lapses and resumes | `ledgers.py`, half of the runs at 500 ppm | 11 runs, 66 rounds, 29 resumes, 1.05 million events | 88,000 claims contradicted without the lists, and none with them |
| `order` claims no duration across a resume | each gap against the real one, and at most 100 ms across the resume | 160,000 answers, 31,000 across it | held |
| `status` | lists the cut's scopes as steered, and counts the wait down | 1,700 answers | held |
| A site reads within 15 s of a power cut | the first read that lasts | 11.9 to 12.1 s | held |
| UTC contains UTC | a fifth cut of 15 minutes, by `cuts.py`, with 139 faults in it | 86,000 reads | held |
| Upgrades from 0.6.0 refuse no read | `tests/upgrade`, at levels 3 and 4, before and after | 5.7 million recorded reads | held; 3.2 ms at most |
| What 0.1.0 to 0.6.0 stored opens | the same | 6 releases, twice | held |

Not checked here: the target's scale, XDP, the feeds, other languages, and a new era during a long cut.

## The long cut

Settings are the defaults. The oscillators on the two sides are at opposite limits. In the cut, three steerers are killed and one is paused, an agent is dead for longer than its lease, and a host's clocks jump twice.
Site a loses power 15 s after the heal, and one of its hosts runs on unheard, with a lease. The record goes on until the site is under 1 ms.

| cut off | code | cores | widest inside: site, region | the site's first span | under 1 ms after | checks that failed, of 14 |
| --- | --- | --- | --- | --- | --- | --- |
| site | before | shared | 2.2 ms | 3.4 ms | 17 s | remote reads, for two single seconds |
| region | before | shared | 4.5, 5.4 ms | 8.8 ms | 26 s | widths, remote reads and chains |
| region | before | two of its own | 1.5, 2.3 ms | 5.7 ms | 31 s | none |
| site | after | two of its own | 0.7 ms | 5.3 ms | 17 s | none |

I ran up to nine clusters on six cores at first. A remote read on loopback then took up to 100 ms at p99, and the test's own wire was often 20 ms late. The last two rows are new seeds, with the same load and limits.

A cut of 100 s on c4564b0f, which has later mends, failed no check either.

The site's time stepped by about 12 ms at the resume, in each of the first three runs. So order across a resume was really tested.

## Random faults

| load | code | first seed | runs | episodes | with a resume | reads | runs with a flag |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `load.py`, before it knew of resumes | before | 810000 | 17 | 146 | not noted | 32 million | most, for the wait. None for order |
| `PATHS=1` | before | 820000 | 25 | 239 | 30 | 47 million | 4 |
| `MORE=1 CLOCKS=1` | before | 830000 | 17 | 161 | 30 | 35 million | 2 |
| `PATHS=1` | after | 850000 | 25 | 271 | 40 | 62 million | 1 |
| `cuts.py` | before | 7200 | 9 | 41 cuts | 3 | 25 million | 0 |
| `cuts.py`, `POWER_CUTS=1` | before | 7300 | 10 | 34 cuts | 34 | 25 million | 1 |
| the same | after | 7400 | 4 | 12 cuts | 12 | 10 million | 2 |

The 49 power cuts of `cuts.py` came back with kept disks 11 times, old ones 17 times and empty ones 21 times.

| flag | seeds | what it was |
| --- | --- | --- |
| Time is back after 3.2 to 3.4 s. | 820001, 820005, 820009 | All servers rebooted and swapped addresses. In five directed tries each, 0.6.0 took 3.1 to 3.4 s too. |
| A site has no steerer 3 s after a heal. | 820024 | Its frames stopped for 1.9 s, while the wire was late three times. Hosts stayed at 2 ms. Not explained further. |
| Hosts refuse, and servers raise an alarm. | 830004 | Wall clocks stepped while the daemons were stopped. The manual says so, and the checker doesn't know it. |
| A wait for leases passes 15 s. | 850015, 830015 | The wire was late throughout. In the first, a takeover began the wait again, as the manual says. In the second, `status` got no answer either. |
| A region resumes 16 s after the heal. | 7402 | Its steerers were elected 4 s late, beside an emulator that I had started on those cores. Six directed tries took 9.1 to 9.2 s. |
| A site is 6.4 ms wide 15 s after its region's power cut. | 7302 | The checker asks for 5 ms, which the manual doesn't promise there. It is still over four times the cluster's 0.7 to 1.3 ms. |
| One remote read times out. | 7403 | Its neighbours took 60 and 87 ms. Not explained further. |

Seeds 7402 and 7403 were played once more, on cores of their own and with the checker's step moved as below, and had no flag. The first results stand.

Three more runs of `ledgers.py` ended because `doubtful` timed out, after I had moved four clusters onto two cores. I suspected that slow links make the cluster send more, and so keep the wire behind.
They don't: with 20 to 400 ms of jitter, 11 servers and 8 hosts sent 4,900 to 6,100 datagrams a second, against 5,200 when calm. 0.6.0 sends 3,800 when calm.

## What the manual overstated

| it said | the record showed | now |
| --- | --- | --- |
| A half-width grows no faster than the drift bound. | A host falls back on its base span at once when its lease lapses, or its agent is stopped: from 1.7 to 3.5 ms. | The guarantees say so. |
| Old agents get only base spans. | So do remote reads by the old library. They widen in a cut. | The page on upgrades says so. |
| A site resumes at twice its region's half-width and 0.6 ms, which would be 2.2 to 2.9 ms here. | 3.2 to 8.8 ms, 15 s after a long cut. That misses the aim of 2.5 ms. | The page on own scopes says so. |
| After a cut, the distance to cluster time closes by 0.05 ms a second or more. | It did in two runs. In the starved one, a region with fast oscillators stayed 20 ms ahead for the minute that was recorded. | That page names the exception. |

## The studies' cases

| cases | right | the others |
| --- | --- | --- |
| own scopes after faults, at three seeds | 45 of 45 | |
| churn | 5 of 5 | |
| the study of own scopes | 17 of 17 | |
| a cloud user's | 6 of 6 | |
| public reports | 8 of 10 | The expired leap list still refuses UTC, [by decision](the-end-of-leap-seconds.md). The script for `opencommands` needs chronyd 4.7, and Debian's is 4.3; the project's form of it passes. |
| the guards against wrong answers, and the unasked publisher | 4 of 4 | |
| scenarios for the roll of hosts | 0 of 5 | The roll was not to be built. |

One script of the public reports, the step by zero, can't found its cluster if two guest kernels are unpacked. With only Linux 6.1 it is right.

## The checkers

Each of the long cut's 14 checks found an error that was planted for it. So did 13 forgeries for `check.py`, and withholding the lists in `ledgers.py`.

`check.py` predated leases, and flagged the wait before every resume. It changed in these ways. Another tester read the first form, and the last two rows are as tightened after that.

| it now allows | it now flags |
| --- | --- |
| refusals in a scope while `status` counts down that scope's wait, and for 3 s after. A second calm window follows | a wait that lasts over 15 s |
| a step of that scope's time then, and three times the cluster's widest half-width afterwards | an excess that falls by under 0.05 ms a second |
| a wait after a change of members or regions, or failed saves | any other wait, unless over a third of that scope's servers restarted or jumped |
| a fall back on the base span, after 8 s of drift or as the agent is stopped | one that ends above 5 ms and the drift since the faults began |

My own mistakes, each of which looked like a wrong answer at first:

- Stamps seemed to be converted across a resume. Those hosts were in the region's other site, which had not resumed.
- A rate seemed broken 21 s after a resume. It was the resume's step, which shows only once spans are narrower than it.
- `cuts.py` allowed the step at the power cut. With an unheard host, which I added, the old time goes on until the lease ends. It now allows the step there instead.
- The first planted error of order moved a span by 2 ms, and happened to pick a wider span. It was missed, rightly.

## Repeated after the last mends

A second tester, also a model that had written none of the code, repeated the check on ededfede with fresh seeds. **It found no wrong answer, loss or hang.** Two deadlines were missed, once each.

| load | first seed | count | verdict |
| --- | --- | --- | --- |
| a site, and a region, cut off for 15 minutes | 234930 | 36 million reads, and 19 million by 0.6.0's library; 323,000 remote reads; 148,000 commits and 3,700 snapshots | All 14 checks held in both, and each found its planted error. The widest span inside was 1.7 ms. The site resumed after 12.1 s, at 2.4 to 3.7 ms. |
| `load.py`, `PATHS=1 STREAMS=1` | 234930 | 18 runs, 182 episodes, 27 with a resume; 48 million reads | one flag |
| `load.py`, `MORE=1 CLOCKS=1 CORE=1 STREAMS=1` | 234960 | 6 runs, 54 episodes, 11 with a resume; 3 new eras; 14 million reads | held |
| `cuts.py`, `POWER_CUTS=1` | 234930 | 3 runs, 9 power cuts; 7.6 million reads | one flag |
| `ledgers.py` | 234930 | 17 rounds, 8 resumes, 256,000 events | 41,000 claims contradicted without the lists, and none with them |
| upgrades from 0.6.0, at levels 3 and 4 | | 3.0 million reads | none refused or out of order; 2.9 ms at most |
| what 0.1.0 to 0.6.0 stored | | 6 releases | opened |
| own scopes after faults, simulated | 25221096, 272883, 17223099 | 45 cases | right |
| churn | | 5 cases | right |

Not repeated: UTC, and all that the first check left out.

| flag | seed | what it was |
| --- | --- | --- |
| The servers have the time again only after 3.1 to 3.4 s. | 234945 | All servers rebooted and changed their ports, much as in 820001. No host refused a read. |
| One remote read times out, 16 s after a heal. | `cuts.py` 234931 | The readers of all three sites timed out at that instant, and every scope's frames paused with them. Two clusters shared two cores, so the test's wire had probably fallen behind, though it reported that only 3 s later. On cores of its own, the seed had no flag. The first result stands. |

Seven of the 24 runs of `load.py` ended early, because a scope was still over 4.2 ms 18 s after the faults. Each followed reboots or a `recover`, and was within the checker's limit.
In 234930, a region that was given other sites while one site's servers were off began at 17.5 ms, and took 18 s to reach 5 ms.

A review had found `check.py` and `load.py` looser than before leases in three points. They were tightened before these runs.

| it allowed | it now allows |
| --- | --- |
| any broken rates in a scope, from the start of its countdown to 3 s after | one step, in the 3 s after the countdown's end, of under 10 ms and the drift since the faults began |
| a higher limit on width in every site and region, after one had resumed | that limit in the scope that resumed |
| new faults while any site or region was still wide | new faults while a scope that resumed is still wide |

Four new forgeries of steps are each caught. On the 67 earlier records from seeds 820000, 830000 and 850000, the only new flag is in 830004, which had flags already: its region was 7.6 ms wide after the wall clocks had stepped while site b's daemons were stopped.
