# Limits that hold in every seed

This is the first leeway. [A plain judge](a-plain-judge.md) has replaced it, and says why.

## The problem

The swarm waived its limits on width and recovery, for a whole run, after any draw that might excuse
them. We had never counted how often. Of 6,000 seeds:

| waiver | seeds |
| --- | --- |
| half the servers might lose clocks or disks | 54% |
| an outage and a change of members | 50% |
| a power cut | 27% |
| slow disks | 24% |
| 500 ppm | 21% |
| two outages, and a minority's loss of a clock or disk | 18% |
| heavy loss or jitter | 17% |
| failing disks | 13% |
| a move of anchors | 11% |
| a blackout | 10% |
| a low `refuse_ms` | 8% |
| **any of these** | **90%** |
| final width looser; not checked | 60%; 11% |

With all of them removed, 234 seeds failed: 152 had a blackout, 80 more might lose half their servers' clocks
or disks, and 2 had failing disks. So nearly every waived run would have passed. And a limit of
2 ms over the usual width can't see a stall of under 6 s at the default drift.

## Options

1. **Windows in the drawn file,** from each episode's bounds. The draft doesn't know whom a fault will hit,
   so it would have to assume the worst for up to 15 s. And shrinking a failure would leave its windows
   behind. Not built.
2. **Excuse whatever the servers say they wait for.** Then a server that waits needlessly excuses itself.
   Not built.
3. **A model of what the faults force,** beside the product. Built; [the rules](#the-rules-with-their-reasons).
   It takes only two facts from the run: whether a change is still unacknowledged, and when the last frame
   before a loss committed. It also allows a direct check, that a frame commits within 3 s when one is due.

## What it found

Each has a file in `tests/sim/`, or a test beside its part.

| what happened | cause | fix |
| --- | --- | --- |
| Hosts of a site without servers reached 5 ms (found before the model, in the tenth that was checked) | They stayed with the nearest site, which had lost the majority | They rank sites by the width that they get, and race again when it grows |
| Frames stalled for 3 s at a time on slow disks | [The saved horizon](saved-horizon.md) | It follows the disks' speed |
| Two anchored sites widened to 7.8 ms while their link was cut | Only anchors' polls make chains, and the three other sites had none | Others stand in while the chosen sites are split |
| 8 ms, shrinking at the slew rate, after anchors moved as a cut healed | The old row was retired before the new site had a link to it | The old sites stand in for 2 s |
| All of a 9 s suspend stayed as width | A span earned no credit against pins older than its basis, so none after any change of anchor | The gap counts from the later of the two |
| Servers stayed 147 ms wide after one clock of each jumped | Fewer than three hosts reached any one of them, and they stopped asking after 5 s, or at a restart | They ask until they are narrow, and believe few hosts meanwhile |
| Two opposite changes of the settings overwrote each other for seconds | The next began before the last was confirmed | In the quorum's desk |
| No steerer for 3 to 5 s, in three ways | A deaf steerer's new membership could not be fetched; a seated server could save no vote; a lone server stood down for a removed one | In the election |
| Frames counted as lost though five of six servers had their seats | The sixth had lost the seats with its disk, and went on by the disks | Ballots say who is seated |
| Followers 18 ms wide, with no fault | One late packet in a first exchange counted as the usual round trip | It is capped by the quickest |

## Wrong guesses in the model

The first version failed 32 of 4,000 seeds at a limit of 1.5 s, and the longest stalls were its own error: it
renewed the horizon on failing disks. Later ones forgot that a host knows only some servers, that a server
being removed relays nothing, and that the spans that survive a loss may be old. We took each failure first
as the product's, and changed the model only where we could name the rule that forces it.

## What is still excused

- A frame is not due for 17% of the simulated time, and there is some leeway on width for 59%. That
  includes what a loss leaves behind, which at the default rates fades at only 50 ppm in the model.
- Four allowances are for our design, not for physics: a server's silence after each step of its wall clock, a second for a lone host's span to be believed (one
  seed needed 3.1 s in all), a local round trip for each peer that passes on a host's span (50 servers with 4
  hosts ended 0.4 ms over their limit), and saves that queue on slow disks (up to 7 s without a frame).
- What an anchored site's loss costs is allowed to the hosts of every site, and far more is allowed than is
  needed. A fault that widens hosts after such a loss can hide in that.

## The rules, with their reasons

### The limits of a seed

Every seed has these limits, in each scope, beyond the checks of safety. *Usual* is the longest round trip, a second of
the drift bound and 0.6 ms, rounded up to a millisecond.

| key | limit |
| --- | --- |
| `max_stall_s` | a frame commits within 3 s, whenever one is [due](#what-each-fault-excuses) |
| `max_half_width_ms` | healthy hosts stay within the usual width and 2 ms |
| `max_recovery_s` | the others are back under that, or under 5 ms, within 3 s |
| `final_half_width_ms`, `settled` | 6 s after the last fault the cluster is settled, and every host has the usual width |
| `calm_width_factor` | in [calm stretches](#calm-stretches), widths are within twice what the network allows |

### Calm stretches

A stretch is calm from 3 s after a fault ends, or 2 s after the start, until the next fault. In each
that lasts a second, the p90 of every site's reads in every scope, less the [leeway](#what-each-fault-excuses), is held
against the sum of these (`lab/sim/calm.cc`):

| part | half-width |
| --- | --- |
| geography | a quarter of the longest round trip in the scope, less its floors, by the best chain of sites. Half, with `anchor_sites` |
| one hop | the delay and the mean jitter to the nearest server |
| drift | the drift bound over one poll, one frame and the longest round trip |
| margin | 10 µs |

No stretch is calm while two servers disagree with no third to decide, or while pins slew: to a
geography that a site has joined or left, or back from the drift over a server's lie and 2 s more. The report's `costs` give the worst factor.

### What each fault excuses

Some faults force a wait, or a width, on any cluster that keeps the rules of safety. The simulator works
those out from the faults as they strike (`lab/sim/leeway.cc`). `max_stall_s` counts only the time in which a
frame is due, and starts again at each fault that can unseat a steerer or an anchor. With `leeway = true`,
each read's leeway is taken off its half-width, in the limits and in the report. No check of safety is
affected. `--trace` prints each change as a `leeway` line.

| no frame is due while | because |
| --- | --- |
| no majority is connected. During a change, that is of any roster that may be in force. A link that loses 20% counts as cut | nothing can commit |
| fewer than half of the servers have kept their seats, and more than an eighth are away | the others may hold old disks |
| a majority's disks have failed for 2.4 s, or a recovery needs them | no frame may pass the [saved horizon](saved-horizon.md) |
| a majority's disks are slow, or so many that half of the seats can't do without one, for four saves after a recovery or a gap, or while members change. Saves of over 1.2 s also hold up a takeover | the horizon is saved first, or queues behind other saves |
| for a minute after such a loss of seats, if no host has reached the servers | a host could show that the disks are old |
| for 3 s after frames stop or a server starts, if `recover` is left with fewer than half of the servers | a host may yet show that frames go on elsewhere |
| no node that has the time is in reach, or none has it and the wait for a new era is not over | old spans may still be read. Only a reboot or a lost disk begins that wait again |

A node that lost its seat or its time has it back after 2 s of calm. A frame that needs the hosts'
spans gets one more second, since a server waits for a second host before it believes one.

| a host may be wider by | until |
| --- | --- |
| the drift bound, over the time in which no frame was due, it could reach no server that it knows, a link had 20% loss or 10 ms of jitter, or two sites had no two-way link, even through sites that outvote a liar | 3 s after that ends |
| any amount, if it lost its own clock meanwhile | the same |
| half of a forward step of its wall clock, if another fault may keep it from syncing, such as two steps in a row that leave its site fewer than two servers | 3 s after that ends |
| the drift over 5.5 s, or over the outage if that is shorter, after more than half of the servers rebooted or lost their disks. Over the whole outage after trouble with disks, if all were old, or after a `recover` of fewer than half. In the last two cases ρ more, since a host covers two servers that have parted | it has faded at β−ρ |
| the age of the surviving spans at the drift bound, after that or after all servers of a site lost their time. A lone survivor counts as none; if three hosts bear it out, only that site's spans count. A server that joins, or was away as another's pins ended, is no survivor. That includes the pins of a site which has just one server left to vouch for them | the same |
| for such a site: if fewer than three of its hosts have the time, the longest round trip with its jitter, and half the size of a jump of one clock, up to 5 ms unless one of those hosts lost its own time | the same |
| for such a site with a lone survivor: half of a forward step, if a server's wall clock stepped too, and fewer than three hosts are clear of it | the same |
| the drift bound, from a lie in its site while only two servers run there; in all sites that it can reach, if its own has no server in touch | a third is back, and it has faded |
| the floor to another site, if it uses another site's servers and all its own clocks ever fell behind | the run ends, since it may doubt floors for 10 minutes |
| in a site's or a region's scope: the drift bound, while none of the site's servers gets frames; any amount, while it may have no member, or if the host lost its clock meanwhile | 3 s after that ends |
| there too, twice the cluster's width more, each time after the site's servers and all but two of its hosts lost the time, the site had no member, or the regions changed | it has faded at β−ρ |
| there too, any amount, for a scope that neither a disk nor a host may know, after a loss of saved frames | the run ends, since old spans stay readable for longer |

A `recover` whose survivors meet every majority leaves nothing, and neither does a new era. One is owed only if no node can have regained the time.
One site's loss gives no leeway to the hosts of another that has had an anchor of its own, with the time, throughout.

The swarm prints for how much of its time no frame was due, and there was any leeway on width.
