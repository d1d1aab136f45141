# Sites in parallel

## The problem

One run of the target, 250,000 hosts in twelve sites, took 53 minutes. That ended the last attempt at it. The aim was 5 minutes, with the same runs for all existing scenarios and no weaker check.

A study's trial gave each site a thread, and took 10.8 minutes on five. Its profile was flat, so most of the gain has to come from threads.

## The design

Each site has a lane, with its own clock, agenda and random numbers. A common lane has the faults, the operator and the judge, and plays while the sites stand still.

| question | the trial | chosen | why |
| --- | --- | --- | --- |
| When may a site go on? | All meet at a spinning barrier after each shortest link, 0.48 ms | Each runs until a packet from another could reach it, by that pair's own link. All meet every 10 ms, and a thread with no work sleeps | Singapore need not wait for New Jersey's short links. Spinning would take cores from whatever else runs. I didn't time the trial's way |
| What makes it parallel? | An option, `--threads` | The scenario: 100,000 hosts, or `parallel = true` | Lanes draw other random numbers than one lane does. A run must not depend on the machine or the command line |
| Ties in time | The order of delivery | A number from the sending lane | Delivery now depends on which thread is quicker |
| Servers' events and failures | A lock | A letter to the common lane, dated when it happened | With a lock, the report's words depended on the threads |
| The rate check | Sites compare their bounds every 10 ms | Each passes on the spans that narrow its own corridor, and one check judges them in order | The trial missed a conflict between two sites within 10 ms. This misses none |
| Reads | Once a second, and before each publication | Ten a second, as ever | A read is in delayed time, so I couldn't show that it is widest at a publication. The last before a limit's end would be missed too |
| What lanes can't play | Played all the same | Played on one lane, with a note | The leeway, UTC, caps and wild clocks tie sites together in one instant |

I considered splitting a site, which has 12% of the hosts at most. Its LAN allows steps of only 40 µs, or about 15 events, so I didn't try it.

## The result

**The 5 minutes are missed.** One later run of 57b6c342 had 32 nearly idle cores, and took 7 min 40 s and 2,960 CPU seconds. For the runs below the machine was never quiet: its 32 cores had a load of 38 to 155, and the runs had a share of seven of them.
So a temporary probe took each lane's processor time. The **critical path** is the busiest lane's time in each 10 ms, summed, plus the common lane's.
No number of cores can do better, and waking threads adds to it.

| the target, full size, one run each | processor, s | busiest site | busiest in each 10 ms | common lane | critical path | on the clock | memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| lanes, huge pages and the first cheaper code, with gauges | 2,601 | 242 | 302 | 76 | 377 | 18.9 min, 7 threads | 5.4 GiB |
| all of the changes below | 2,589 | 244 | 282 | 12 | **294** | 14.7 min, 13 threads | 5.4 GiB |

The two are different runs, since the protocol's packets changed in between, and the second met more trouble. Processor time also rose with the load on the machine.
So 13 idle cores should take about 5 minutes or less, but that is an inference. The cold start is over a third of the work.

## What each change gained

Runs that are compared were played at the same time on the same cores. The noise is about 10%, so only the larger gains are sure.
The slice is two sites of 20,000 hosts, from their start through 6 s, on one thread. Its figures are processor seconds in three runs.

| change | measured on | without | with |
| --- | --- | --- | --- |
| all of them, without threads | the slice | 54, 60, 63 | 39, 40, 49 |
| huge pages: `sim` restarts itself with glibc's tunable | the slice, before the other changes | 54, 60, 63 | 40, 51, 53 |
| the same | the slice, after them | 44, 45, 46 | 39, 40, 49 |
| prefetching the next host of a sweep | the slice | 41, 44, 46 | 39, 40, 49; within the noise |
| the judge works while the sites play | the common lane's time, above | 76 | 12 |
| all of them | 68 small scenarios and seeds, one run | 81 | 73 |

The rest were not timed singly. These are their shares of a profile. The large ones are from different seconds of the cold start, so they are rough.

| change | profile | before | after |
| --- | --- | --- | --- |
| `Rates` is inline, so a caller pays only for the divisions that it uses | eight swarm seeds | 6.5% | 0.8% |
| `Membership` finds a seat by hash | the same | 5.1% | 0.8% |
| A directory scores each server once, draws only the contacts that it lists, and is sized without being encoded | the target | 11.8% | 3 to 6% |
| Addresses are compared as words | `memcmp` in the target | 6.8% | 2.6 to 4.8% |
| A packet between lanes needs no allocation of its own | the target | 3 to 4% | gone, and about 0.7 more in the lane |
| `-fno-semantic-interposition` | | not measured | |

The digests of 110 scenarios and seeds were unchanged by the lanes, and by the first cheaper code. Those of 68 were unchanged by all of it.

## What failed, and my wrong guesses

- **I expected a fifth from the protocol's hot spots.** The first simulated second gained 5%. A large run waits for memory, and the waits moved to other functions.
- **mimalloc** took that second from 31.4 s to 28.3, and to 26.1 with huge pages. glibc with huge pages gave 26.5, and needs no new library.
- **A cache of the last `Rates`** would need a thread-local variable in the readers' library, so I didn't try it.
- **The sieve for the rate check first kept two stacks more,** of the spans that reach furthest late in the 10 ms. Its test still passed with either taken out.
  They were redundant: any time that passes through the kept spans passes through the dropped ones. The test now fails for each of four faults in what is left.

What remains is flat. `malloc` takes a tenth and MACs 3 to 8%. In places, 3% each go to `Reassembly`'s walk of a list, and to `Topology`'s set of addresses.
Less traffic in the cold start would gain more than all of those.

## Remote reads and lists of doubts

`RemoteRead` and `DoubtBook` ran only in real time. A scenario can now ask for both, and those that don't keep their runs.

A remote read overlaps other reads, which a feed of the judge doesn't allow. A feed for each reader would hold back all others' reads while one waits for its timeout.
So each remote read notes the highest lower bound of its scope as it begins, and is held to that as it ends.

The simulator drives `DoubtBook` with its own copy of the daemon's few calls, in the cluster's scope. It leaves out the file that outlasts a reboot, and the page's writes in two steps.
So it tests the book and the agent, and not the daemon's driver.

With both turned on in 203 existing scenarios, 632,690 remote reads kept order, and no list vouched for any of 3,027 wrong reads. One of those scenarios was stopped after 40 s.
Each check catches a planted bug. My first bug for the list went uncaught: the wrong reads were 100 ms ahead, and so still inside the window for the gap. It takes a jump longer than the gap.
