# The old excuses

Between 0.2.0 and 0.3.0, part of the swarm's gain came from a kinder judge. A review of that history by a model listed 52 places where
a test, a judge or a draw was loosened, or a limit was written down after a failure. Another model, which had written none of them, went through the list.

The rule: an excuse may be no wider than [the guarantees](../docs/guarantees.md), and an old test comes back unless it demanded what made 0.2.0 unsafe.
That was to [believe one source](two-sources-or-none.md), or to take [a step for no freeze](a-step-or-a-freeze.md).

| | what was loosened | now |
| --- | --- | --- |
| | **Wrong answers** | |
| 1 | No wall step was drawn beside two wild hosts. | Restored, and drawn on purpose. The bug is [fixed](bugs/handbacks/two-wild-hosts-set-stepped-servers.md). Three wild hosts beside a step are an exposure, and are not drawn. |
| 2 | No server's step was drawn beside one wild host. | Restored. That host may stay wrong, which is [an open bug](bugs/handbacks/wild-host-beside-stepped-servers.md), but by no more than its slip (item 8). |
| 3 | No server's step was drawn beside a liar who must be caught. | Restored in a run's last episode. Earlier, a second liar might follow an uncaught one, which the assumptions rule out. |
| 4 | An assumption on restored disks. | Narrowed for [eras that were waited for](bugs/eras/backup-misses-waited-eras.md). The rest is [an open bug](bugs/upgrades/backup-misses-eras-of-last-release.md). |
| 5 | A backup missed only one era. | Restored: it misses up to three. |
| 6 | An assumption that two sites are not frozen together. | Kept: no server can tell that from [a step of every machine](a-step-or-a-freeze.md). |
| 7 | The 250 ms within which a frozen site's wall clocks are set. | Kept, with the expected failure `frozen-peers-wall-clocks-set-late`. It is [an assumption about hypervisors](witnesses-of-a-freeze.md). |
| 8 | A wild host's reads were excused for a whole outage. | Narrowed: they may be wrong by no more than its clocks have slipped. No time limit is possible, since it can't sync. |
| 9 | A disproved floor is tried again. | Taken out: [only evidence restores it](bugs/floors/disproved-floor-is-used-again.md). |
| 10 | Any misfiled host might report a window if the plan had a floor. | Taken out. It must claim another site, and have servers in its true one, whose packets then beat the floor. |
| 11 | UTC rests on when the references last agreed. | Kept as the promise. A clock that moved before a server's first start is now [seen](bugs/utc/makestep-without-the-clock.md). |
| 12 | `utc report` covers only hosts within a margin. | Kept: the old claim was false. |
| 13 | A wild host's small errors last 4 s, not 3. | Kept as measured, and not mended. |
| 14 | A window is promised only from a host that syncs again. | Kept: one that reboots first has nothing to compare. |
| 15 | Limits of early release in PostgreSQL. | Kept: the old test was wrong. |
| 16 | Ways in which a finished snapshot can change. | Kept as limits in [the manual](../docs/postgres.md). No test was loosened. |
| 17 | A lower id is no proof of an earlier event. | Kept: that is so of any stamp. [Nine clusters](bugs/library/ids-in-nine-clusters.md) has its own file. |
| 18 | Liars must be under half of all servers. | Kept as an assumption. |
| | **Hangs and refusals** | |
| 19 | A step of a whole lone site may end the era. | Kept: the old files took a step for no freeze. It is [an open bug](bugs/steps/makestep-one-machine-at-a-time.md), with a case. |
| 20 | `narrow-while-leaning` got its step backward. | Restored beside it with all its limits, as `narrow-after-a-step-ends-the-era`. |
| 21 | Recovery needs two servers or three hosts. | Kept: fewer gave wrong spans. |
| 22 | Some files passed whether or not the servers waited. | Narrowed: `ServersWaitWhereTooFewHostsHaveTheTime` demands the wait. The old outcomes were the unsafe ones. |
| 23 | A needless call for `recover` passed. | Taken out: it fails unless a server or a disk was lost. Exception 1 stays, as the guarantees have it. |
| 24 | A run might end with all its reads refused. | Taken out. |
| 25 | Runs with a liar in a site of two got longer. | Kept. It gives the operator time, and excuses no read. |
| 26 | So did runs with a wall step. | Kept, likewise. |
| 27 | `one-host-against-a-jumped-steerer` got 3 s longer. | Kept: the old file healed on one host's word. It must now wait (item 22). |
| 28 | The operator gives hosts new seeds after `recover`. | Kept: the runbook says to. |
| 29 | The audit's operator vouches for a lone survivor, and repeats a command. | Kept: it follows item 21. |
| 30 | A storm spares two servers of a site. | Kept: it follows item 21. |
| 31 | A server's return is a fault while a bad disk holds it up. | Kept: it ends with the disk's fault. |
| 32 | The operator repeats a change once its keys are retired. | Kept: the old test was wrong. |
| 33 | With one server left, hosts coast. | Kept: it follows item 21. |
| 34 | Eleven seeds failed. | Those that still fail are expected failures in `tests/cases/simulated`. |
| | **The date** | |
| 35 | An era's lead on the date was judged by the product's own constants. | Narrowed to a fixed 112 s. The old 5 s let stamps go back after a restore. |
| | **Widths and load** | |
| 36 | Reads under exception 2 don't count as calm. | Kept: the guarantees' own limit binds them. |
| 37 | Exception 2 gained half of an untested step. | Kept: it is in the guarantees, and follows item 19. |
| 38 | D is 125 ms once all disks go back to `init`. | Restored as [an expected failure](bugs/eras/init-disks-leave-scope-wide.md). The audit keeps the excuse, as the guarantees do. |
| 39 | An audit that is still wide after 90 s ends early. | Kept: the width must fall at the promised rate meanwhile. |
| 40 | Exception 2 gained the round trip to far hosts. | Kept: it is in the guarantees. |
| 41 | A site that gives no time was allowed its longest hop. | Taken out: it gets the hop to the nearest site that serves. |
| 42 | After `recover`, the drift allowed is ρ more. | Kept: two survivors' clocks part at that rate. The guarantees link to the term. |
| 43 | Any one server's step opened exception 2 in the audit. | Taken out, and so for one server's reboot or a host's restore. A site must be left under two sound servers, or the cluster without a majority. |
| 44 | Hosts need not stay narrow through a step of their wall clocks. | Kept: the old tests took a step for no freeze. |
| 45 | `steerer-loses-the-seats` lost three limits. | Kept: its twin, `steerer-loses-the-seats-and-recovers`, is the old file. |
| 46 | Some scenarios need catch no planted bug. | Kept: they still run, and unit tests catch those bugs. |
| 47 | Four tests of the pacer went or were loosened. | One is restored. **Three are expected failures:** a burst slows hosts to 0.41 s, a long queue to 0.53 s rather than 2, and one overflow is soon forgotten. They describe the former pacer, and no promise. |
| 48 | Hosts might fill a server's interface. | Was restored before 0.3.0. |
| 49 | The widest hosts need ask only 1.25 times as often, not 1.5. | Restored as **an expected failure:** they ask 1.37 times as often. No promise rests on it. |
| 50 | The README admits widths past 5 ms under load. | Kept as measured. [A flood](bugs/load/flood-past-five-ms.md) is an open bug. |
| 51 | A first span that is held back is refused. | Kept: it [would be too wide](widths-that-stay.md). |
| 52 | Fewer clusters of 50 servers, and of three in each site, were drawn. | Restored. |

Two scenarios that had been deleted or rewritten are back too, and pass: `frozen-site-and-a-far-liar` and `frozen-servers-and-one-of-four-hosts-lags`.

## Excuses that were not on the list

| excuse | now |
| --- | --- |
| Once any server had lied, any sound host might report a window. | Taken out. It takes two liars in one site, or one that is its site's only server. |
| A host that had been wild was never held to calm widths, if the cluster had floors. | Taken out. It hid [a bug](bugs/floors/slow-host-loses-a-true-floor.md), now fixed. |

One excuse grew. The judge ended a wild host's exposure 3 s after any one server could contradict it, but a host needs two of a site.
That showed once servers' steps were drawn again.

## Changes since 0.3.0

| change | verdict |
| --- | --- |
| The check of needless waits [adds the hop](bugs/handbacks/seed-64010265.md) to each vote. | Sound. It differs only where a vote arrives past the refusal limit. |
| The simulator's servers carried chronyd's measurements on a perfect oscillator. | Kinder than life. They now use their own counter, which drifts and jumps. |
| The audit's chronyd changed the sign of its error with each reply. | Looser, since a server now covers all recent replies, and so UTC no longer lay at an edge. Each keeps one sign. |
| A withdrawn offset counts as no UTC. | Stricter: it passed as a very wide one. |
| Backups miss up to three eras, and files from `init` have the founders' roster version. | Stricter, and [true to `init`](bugs/membership/seed-64020978.md). |

## Changes beside the last fixes

A model that wrote none of these checked them.

| change | verdict |
| --- | --- |
| `tests/record` excused refused UTC for a whole run that had a leap second or a change of references. | **Looser, and narrowed** to 5 s before a leap and 21 s after it, and to the time after a source goes wrong. Forged refusals had passed. |
| It left a wild host out of the record. | Sound, as that host is judged apart. But its marks also opened exception 2 for all hosts, which is **taken out**. |
| It excused all remote reads during a flood. | **Narrowed** to sites with too few servers spared. With all three flooded, a remote read's narrowest half-width was 9 to 32 ms. The rule on width doesn't bind while a fault is in force. |
| `jitter_restores_disproved_floor` looks for the disproof in the log. | Sound. The old case still fails at times: the two hosts that we traced were wide for one round, 2 s before their first disproof. With the fixes undone, the new one finds 18 hosts out of order. |
| `cut_lets_two_servers_stop` lets either server go first. | Stricter: one must be let go. Both versions fail with the fix undone. |
| `change_reaches_only_a_stray` kills the cluster, where it paused it. | The verdict is the same, and the old case passes too. |
| A test of lag polls after 200 ms, not 10 s. | Outdated: no poll is longer now. |
| The simulator allows a wild host's slip 2ρ more. | Sound: a slip is in ticks. That is 0.02% by default. |
| Two tests of a floor's trial run longer, and one planted bug went with its code. | Stricter. Each catches its bug, and a late witness that counts against a floor is still caught. |
| Segments give a bound beside a far clock, not "unknown". | Intended. The tester's case passes unchanged, and the unit test holds the bound to 50 µs. |
| The stand-in for Kubernetes lists only ready pods, and retries a failed deletion. | By reading, truer to Kubernetes. |
| `helm_hung_server_never_stops` and `retire_cuts_off_slow_host` | Both are new, and pass. Only a comment has changed since. We had no testers' scripts to compare. |
| `open.toml` | Only new cases were put on it. |

The product passes the narrower checker in six runs of 70 to 80 s, with 13 million reads.
