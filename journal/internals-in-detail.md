# Internals in detail

These accounts stood in the manual until 0.5.0. They restate the code's constants and corner cases, so they went stale with each
change of it. They are kept as a record of that release's design, and are not updated: where they differ, the code is right.

## From `docs/internals/audit.md`

| promise | checks |
| --- | --- |
| 1: order, also of remote reads, across eras, and while servers lie | `order`, `one_timescale`, `commit_wait` |
| 2: width | `healthy_width`, `growth`, `recovery`, `successor_is_prompt`; and `heals_in_time`, for the rule of 3 s with its three exceptions |
| 3: refusal | `never_too_wide`, `stranded_refuses` |
| 4: one epoch | `one_steerer` |
| 5: membership | `changes_last`, `epochs_are_new`, `rosters_are_new`, `versions_rise`, `catches_up_first` |
| ids, scopes and handles | `ids_are_unique`, `ids_rise`, `cluster_is_named`, `scopes_are_named`, `handle_keeps_its_time`, `center_rises` |
| NTP and ClockBound | `ntp_holds_the_time`, `library_holds_the_time`, `segments_hold_the_time`, `outputs_answer`, `outputs_refuse` |
| [UTC](../docs/utc.md), as read and from the logs | `utc_is_contained`, `past_utc_is_contained` |
| a host's wild clocks | `doubt_is_reported`, `creep_is_reported`, `no_false_doubt`, `wild_host_heals` |
| recovery | `stays_up`, `false_word_is_refused`, `strays_wait`, `last_recovery_wins` |

Other folders of `tests/` check the other promises: `reader` (the queue), `postgres`, `xdp`, `upgrade`, `utc` (leap seconds), `sync` and `fuzz` (authentication),
`fleet` and `monitor` (health), `bindings` and `ledger`.

## From `docs/internals/formats.md`

requests, and no reply to a host is larger than its request, even with its follow-up. A scope that is not in the cluster's era has its own
[folded into its answer](eras-to-the-host.md), where 0.4.0 sees no time.
A request's [ticket](../src/protocol/sync/ticket.h) lies in bytes that no release decodes, and its host's rate in eight that 0.4.0 skips.

From feature level 3, the fragments of a frame or report are [compressed](../src/protocol/quorum/compression.h). Datagrams of up to 1,232 bytes are
accepted, since 0.4.0 sends them. They are sent only where that release needs them: a request for its directory, an answer to its
`spanclock hosts`, and, below level 3, a value that would take more than 72 fragments.

## From `docs/internals/hosts.md`

Each round ends in a phase, which sets the gap to the next. The **period** is the host's poll, or its servers' pace if that is longer.

| phase | the round | the next comes |
| --- | --- | --- |
| `steady` | gave time | after a period, or early by the time that drift takes to add its hop's excess over the mark |
| `warming` | gave a first span, which is held back | soon, until that meets the mark: for up to 300 ms, 1.5 s behind queues, or 8 s while queues would take it past 5 ms. A narrower scope whose hop is 5 ms longer waits up to 1 s more |
| `probation` | gave time, within four rounds of a jump of the host's clocks | after a period |
| `waiting` | had replies, but too few with time | within a period |
| `vetting` | waits for seeds outside the roster | after 100 ms, or up to 0.3 of a pace |
| `cold` | missed replies, and the host has no span | within 24 ms, 48 ms, 0.6 s four times, and then 2 s |
| `silent` | missed replies | within 0.3 of a period |
| `lost` | had none, and the span is past 5 ms | after 0.6 s or a period |

Two limits come on top:

- **No gap is longer than 2.5 s,** whatever the poll or the pace, nor than 0.4 s after a first silent round.
- **While its requests are in vain, a host sends 2.3 a period,** where its share is 2. That doesn't hold while it is cold or
  warming, or while a server wants its time. Such a server also brings its poll down to 200 ms, as probation does.

The **hop** is all of a half-width that the servers' pins don't account for. So a takeover causes no requests. The **mark** is a running
quantile of the hops that a site's hosts report, so requests go to the widest. Under a pace it is the median. Otherwise servers move it until hosts
send their share. A host with a `poll_ms` of its own, or one that uses another site, goes by its own mean.

A host comes at most seven eighths of a period early, or a quarter while the pace is rising. It also waits 12 round trips for each request,
or 24 while paced or warming. It asks two servers together, or one if it isn't paced, jitter counts for more than drift, and one answer could bear out a lucky edge.

### The pace

Each request says how long its host has waited. Those waits add up to a second in each second, so a server counts its hosts and stores none.
Its **pace** is the period at which they fill its budget: 70% of its thread's time, or 45% of what the network carries. Other requests take up to half of that.
A host goes by the mean of its servers' paces.

A server finds what the network carries from its own site's hosts, who report round trips and losses. It judges them every two periods.

| if | the capacity |
| --- | --- |
| the quickest quarter of round trips has doubled, or losses have risen by 5% | is what got through in the best 100 ms |
| a far lower load does no better | is as before, since the trouble is the path's own |
| the trouble has passed | doubles every 2 s, until it is forgotten |
| it had lasted or come back, or was loss under a rising load | doubles in 2 minutes, and only while it is used and nothing queues |

A restarted server knows no capacity, and its hosts go by the others' pace. Agents of 0.4.0 report no losses, and obey a pace of 2 s at most.

### Whom it asks

A directory lists anchors first, in an order of the host's own, so hosts spread evenly. The first three take turns. A host passes over a server that is silent,
lacks a scope, is markedly wider or further than the rest, or alone asks for a long pace. It probes one of those every 1.2 s, or every third
period if that is longer and the server runs, and any other once in 32 periods. So a server that is back wins its hosts back.

After three rounds in which its site gives no time, no frames or a needlessly wide span, it tries other sites. It does so
at once if its own span has become that wide, or if it is paced and four servers are silent with no sign of a queue. "Needlessly" is three times the geography, kept between half and three
quarters of the limit, and at least 1.25 times the geography. The limit is 5 ms, or `refuse_ms` if that is lower.
Width is no reason to leave servers that ask for a pace, since they are draining their queues.

A host whose own site has fallen silent asks two contacts, and takes the first that answers. Otherwise a site is judged by the second of its servers to answer,
unless it is declared unmasked. A paced host asks one contact a round. The host prefers one with frames, or later ones,
unless its own has them too, then one of its region, then the narrowest. It keeps probing its own, and returns once that is better. Meanwhile the scopes
that the two sites don't share may widen. While all of its servers are silent, it asks every seed within three rounds, and hands its time to any site that wants it.

| A server dies or loses a packet. | It asks the next one, about 5 ms later, or the same again if there is no other. In a site that was lately paced and has long round trips, it does so once a round. |
| Only two servers run, and they disagree. | Its own span casts the third vote. If that can't decide, it takes the outer edges of the two. A host with no span takes those only if they overlap or are under 5 ms. |
| It reaches only one. | It widens, and tries other sites. |
| Its servers get no frames, but others do. | It tells its own of the newest frame, so that they refuse `recover`. |
| Its servers are back from a reboot. | It [hands back](../docs/security.md) its spans from before the outage. |
| Its wall clock steps forward. | It [covers the step](../docs/clocks.md), and syncs at once. It sets aside the span that programs read before, and reports a doubtful window if answers contradict that. Its next round comes at random, so that hosts that stepped together don't stay together. |
| A round trip disproves a floor. | It raises an alarm and uses no floor until that one is lowered, unless later exchanges show that its counter lost the time (`FloorTrial`). If its span rested on that, it reports a doubtful window. |
| Its servers lack a scope. | It prefers those that give the most scopes. It takes wider ones from another site, and goes on asking its own for the rest. |
| A new era begins. | It drops the spans of that steerer's scopes, and never goes back. If they could still be read, it reports a doubtful window. |
| The agent restarts. | It keeps the page's spans, those set aside, its doubtful windows, and what it knows of strays and of a disproved floor. To make it forget, delete the page while it is stopped. |

- A synced host whose requests go unanswered sends at most three a period, against its usual two, unless a server wants its time.
- A paced host pays for every request by waiting. It may average three a pace, and more while a longer pace could still make up for them.

- The widest hosts ask early. A host's **hop** is the part of its half-width that the servers' pins don't account for. It asks early once that passes
  the **mark**, a running quantile of its site's hops. A takeover changes no hop, so it causes no requests.

### Whom it asks

A directory lists anchors first, in an order of the host's own, so hosts spread evenly. The first three take turns. A host passes over a server that is silent,
lacks a scope, or is much wider or further than the rest. It keeps probing those, so a server that is back wins its hosts back.

After three rounds in which its site gives no time, no frames or a span far wider than the geography, it tries other sites. It prefers one with
fresh frames, then one of its region, then the narrowest, and returns once its own is better. Meanwhile the scopes that the two sites don't share may widen.

`src/protocol/client/ballot.h` and `trust.h` have these rules.

The roster alone says how many votes an edge needs, whoever answers.

A server has one vote, which its next reply replaces. All votes go at a new era, a saved change, a change of scopes, a disproved floor or a
break of the counter. Otherwise a vote lasts for an agent's round, or a whole remote read.

## From `docs/internals/membership.md`

Where a link is cut, the steerer reaches a member through one other server. If that leaves anchors out for 2 s, it hands over to an anchor that would reach more. Time measurements are never relayed.
Followers don't talk to each other, so `status` and `member wait-to-stop` have them all call each other, to find cuts between them.

A frame that would take the steerer more than 256 datagrams travels in two hops, from feature level 2. The steerer
sends it to eight followers, which take turns, and each passes it on to 32 at most. Every follower still gets its
heartbeat directly, with the frame's digest, and acknowledges only a frame that it holds. One that has missed a frame
gets the next from the steerer itself.

One change runs at a time. While a member joins or leaves, every commit needs a majority of the old members and one
of the new. A change is acknowledged once both have it on disk. It begins only once
both have saved an entry that was written after the request arrived, so it can't leave the register to servers that are
dead or can't save. Likewise the feature level rises only once every member has answered a later heartbeat.

A request names the version of the roster that its sender saw, and is stale against any other. Where a refusal rests on
who answers, the steerer raises the version before it tells of it, so that no late copy is taken. A steerer that calls a
request stale also says since which version it knows the request behind each change; one that resigns passes the last eight on. If that isn't far enough back, the
command goes on only if the roster is as it asked.

| who answers | the cluster | may lose |
| --- | --- | --- |
| a majority, of which half of all members are seated | elects as usual | nothing if half of all are also proven, or else any frames |
| all members; from eight up, seven eighths | goes on by the newest disk | any frames |
| fewer | waits for them, or for `spanclock recover` | whatever only the absent held |

A process is **proven** once it has seen a majority confirm an entry that came after its start, or an entry admit a loss and carry no
operator's word. A steerer too commits only while proven servers that meet every majority answer it. If frames may be lost, the wait for an era begins again.
A restarted server takes over the others' count of that wait only once it has a seat and has seen such a confirmation.

Before they go on by their disks, the servers listen to their hosts. If a host or server knows of a later roster
than the disks have, they wait. So do servers that have all restarted with their notes, since copies may have run meanwhile.
Those listen for `takeover_ms` twice over, and for up to 1.5 s while no host has reached them.
If a host shows a later era, each that it reaches drops its span, and the old era gets no frame for 3 s.

Only the steerer hears of every server and every host, so it alone says why no frames come. Its heartbeats carry the
cause and its countdown, which every server repeats in `status` and to its hosts. Whether to go on, wait or begin an era is one pure
function, `decide`, and `tests/recovery/decision_test.cc` is its table.

| cause | ended by |
| --- | --- |
| no site has two running servers | starting or adding one, or `settings set --unmasked-site` |
| nobody has ever had the time | `found`, or the wait |
| no site has two servers with the time, and some hosts can read | three hosts, or `recover --trust-hosts` |
| nor can any host | the wait, or `recover --no-host-survived`, on which a lone server gives up its time |

The servers watch their hosts' requests before they take a word: for 3 s, two polls or two frames, whichever is
longest, and until every host that they hear has asked other sites for frames and found none. One whose agent keeps restarting
is waited for until it has had no frame for 60 rounds. No agent is [silent for over 2.5 s](../docs/internals/hosts.md). Those of 0.4.0 may be, so each server keeps the slowest of its hosts' polls on disk.

`recover` first gets a **ticket** from one server, which holds the roster's version and the members that are silent. The
command checks both against what the operator vouched for. The forced election needs every other member. Ticket and
order end with any refusal, and 3 s after the command's last request. A word is tested before that election, and again by the
new steerer. If only the second test refuses it, the command says that the silent servers have been removed.

| command | vouches that | is refused if |
| --- | --- | --- |
| `found` | the cluster has never run | a host or server has had its time, or this `admin.toml` has seen it run, or can't note that |
| `recover` | the silent servers are down | a host gets new frames from elsewhere |
| `--no-host-survived` | every host has rebooted | a host with a readable span is heard |
| `--trust-wall-clocks` | the wall clocks measured the outage; below level 3, also that the disks missed no era | most have gone back past the last save, or most disks are empty; below level 3, also on the files from `init`, or if this `admin.toml` has seen a later era, or can't note one |
| `--down-for` | no other process of a server has run for that long | a host or an anchor shows a frame from within that time that the servers lack |
| `--trust-hosts` | the few hosts with the time are right | no host has a readable span, or the only two disagree |

has heard of the lost change takes no cluster time from them. From feature level 4 on it still takes its site's and region's,
unless it knows that its site has got other servers.

A server with no steerer asks anyone who shows it a later history, and every member writes once a second to those of its
seeds that are no members. So a server that was left behind soon learns of it. A command that hears two histories
shows, and changes, the one that will win. If that wins only by a `recover`, which lost a saved change of the other, it shows the half with the latest members,
or else the larger, reports the split, and changes neither. One that hears only strays knows them by [`admin.toml.latest`](../docs/commands.md).

A register names each change by its count and its **branch**: the last recovery before it. Messages carry the last three
branches, and the digest of up to 1,000 before them, which a server fetches before it acts on the message.

Where a link is cut, the steerer reaches a member through one other server, or hands over to an anchor that would reach more. Time measurements are never relayed.
A frame that would take the steerer more than 256 datagrams goes to eight followers, which pass it on.

## From `docs/internals/lab.md`

| to impose | the lab |
| --- | --- |
| delay, loss and cuts | sends packets through a relay of its own. A site whose delay and jitter add up to under 0.1 ms uses loopback directly, with socket filters for loss |
| `lag`, `sever`, `paths`, `mtu`, `cap` | applies them in that relay, and refuses one whose packets could bypass it. A cap is counted there, ahead of the path's delay |
| `kill`, `pause` | sends signals. Programs on such a host go on reading |
| a reboot, or a fault of a clock | removes the note, or bends the software clock |
| a slow or bad disk | preloads a library that delays or fails `fsync` |

A host with 5,000 commit waits a second or more waits through [the library's queue](../docs/api.md), and the run
fails if a read shows that one left it early. Quieter hosts call `spanclock_until_past` for each wait. If
most stamps wait, in a run of 2,000 hosts or more on 16 cores or more, each stamping thread keeps a core busy.

The report's `costs` have `server_cpu_s`, `agent_cpu_s`, `stamper_cpu_s`, `lab_cpu_s`, `fsyncs_per_s`,
`wan_control_packets_per_s`, `wan_host_packets_per_s`, `wan_dropped_packets`, `host_hop_us`, `storm_requests` and
`storm_replies`. `relay_excess_median_us` and `relay_excess_p99_us` say how late the relay was. Large values mean
that the machine was too busy to judge widths, but a safety violation is never the machine's doing.

Delays, losses and cuts come from a relay in the lab. A site whose delay and jitter add up to under 0.1 ms uses loopback directly, with socket filters for loss.
Faults of disks come from a preloaded library that delays or fails `fsync`.

## From `docs/internals/simulator.md`

| what is drawn | |
| --- | --- |
| clusters | up to 50 servers in five sites, with lopsided and lossy links and clocks at their bounds. One in five has three servers in each site, and one in a hundred has 12 servers and dozens of hosts in each |
| episodes | overlapping faults of every kind. A liar's peers may be paused, killed, rebooted or cut off, or it may be cut off with some hosts. Servers' wall clocks step beside a liar, or beside one or two wild hosts |
| mishaps | frozen hosts, servers and sites, whose network may return late; servers that are slow or half cut off; `recover` in a cut-off site whose hosts reach the majority; a host that jumps by 20 to 120 ms while all servers reboot |
| cuts | with `--feature-level 4`, in a fifth of the stretches: a site is cut off for up to 40 s. Its servers are paused, rebooted, lose disks or lie, while the rest change its members and regions. It may then lose power, get a true word, and lose its steerer |
| partial faults | in three seeds of ten, `sever`, `paths`, `mtu` and `cap` join the episodes. Sites of one server sometimes only vote. Both have dice of their own, and change no other draw |
| a half-broken site | where the rest are a majority, half of the seeds with no accident or change of members end with 15 or 30 s in which one site's uplinks are slow, its servers lag, or some of its links are cut |
| accidents | in a fifth of the seeds: a power cut everywhere, a false `recover`, a true `--down-for`, servers lost for good, an era from restored backups |

> A running host is bound in each scope for which it reaches two working servers, and those reach a majority of that scope's
> voters. Once that has held for 3 s, every read there succeeds and is within the limit.

[The lab's judge](../docs/internals/scenarios.md) has the same rule, from `lab/judge/reach.cc`. With `leeway = true` the simulator is
stricter about what works, and allows for outages.

There are three exceptions.

1. Reads may widen and fail while `status` names an operator's command or counts down a wait, and for 3 s after.
2. After a site's servers lose their majority or their clocks, as by a reboot or a forward wall step, its width may start higher by the drift over the outage,
   plus D in a narrower scope, plus half of any forward wall step that nobody could test, plus at most the longest round trip if
   the time must come from afar. A new site or region starts alike. The excess must then fall at β − ρ or faster.
   Reads may fail while it keeps them past the refusal limit.
3. A site that gives no time has no scope of its own.

From feature level 4 a site or region needs a majority of its own voters, whatever the cluster has, and has its own eras and waits.

- A voter that has restarted counts again once it reaches a majority of the cluster, a majority of those that count, or all.
- After a change of its servers, it needs a majority of the old ones too, until no fault is in force.
- If it has lost its clocks and has under three sound hosts, it may start higher by twice the cluster's width, and twice the drift since its disks were written.
  So may a region that has kept none of its sites.

`lab/sim/leeway.cc` says which reads are bound. No check of safety has any leeway. There are two limits:

| key | binds | in the swarm |
| --- | --- | --- |
| `network_limit = true` | every bound read | [derived](../docs/internals/simulator.md) for each site and scope |
| `max_half_width_ms` | reads of a sound host that reaches sound, steered servers; without `network_limit`, every bound read | the longest round trip, a second of the drift bound and 2.6 ms, rounded up |

| term | meaning |
| --- | --- |
| a fault | any but a `storm`, or a `drift` within the bound. A `kill` without `for_s` ends when `recover` gives its servers up. Taking a removed server back lasts while a fault of a disk holds it up |
| sound | a node or a link that no fault has hit for 3 s |
| running, working | the same, but for `isolate`, `cut` and `sever`, which only change who reaches whom |
| steered | a working server that reaches a majority, directly or through sites that can give time |
| two | or one, in a site that is declared unmasked |
| the outage | from the first of the faults in force until the site has two steered servers again |
| the drift | the drift bound. After `recover` gives up a majority it is ρ more, since hosts take the outer edges of survivors whose clocks have parted |
| nobody could test it | within 3 s of the step no site has two steered servers, and either it is not the only fault, or only one site gives time and has under three sound hosts |
| the way back | for a site with under three sound hosts: half of the longest round trip, or all of it while no site has two steered servers |
| D | twice the half-width that the network allows in the cluster's scope, and 0.5 ms. It may rise at β while a fault or an excess lasts, and after lost frames by β times the time since the start, up to half the refusal limit. It is that much once all disks have gone back to `init`, until a new era |
| a frame is due | while some site has two steered servers. The time counts from when a fault last began or ended |

The simulator asks for more than the rule in two ways. Once no fault has been in force for 3 s, every host is bound in the cluster's scope.
And exception 1, and exception 2 once the faults are over, apply only if a server lost a clock or a disk, most servers restarted and no `--down-for` covers that,
the members or regions changed, or nobody could test a step. A freeze or a step beside a cut counts as untested, for reads that only the cut
keeps from being sound.

If `status` still names a command 3.5 s after the last fault, the simulated operator runs it, provided that what it
vouches for is true. Wall clocks that went back are first set right, and a drawn word doesn't vouch for such. A wait that ends within the run is sat out. After `recover`, hosts get new seeds if none of theirs survived.
A countdown that lasts a second, in any scope, fails the run if every member runs and three sound hosts can still read there.
So does a call for a plain `recover`, unless a server or a disk was lost. A run may not end with all its reads refused.
No host may refuse in a site or region whose servers have been within half the limit for 3 s without a fault. The number of such a scope's era may not fall,
unless a disk was lost and a wall clock may have gone back.

### The limit

`lab/sim/network_limit.cc` adds these up. On Harrowgate's network that gives about 5 ms in the cluster's scope, and 1 ms in a site's.

| part | half-width |
| --- | --- |
| geography | as in [calm stretches](../docs/internals/simulator.md), or half of the mean one-way slack around the worst ring of sites if that is more. It is the larger of the whole network's and that of the steered sites and sound links. If several links are lost, the latter counts twice for a host whose site has lost more than one, or doesn't serve it. If all of those end at one site, the others get at most what they would without that site |
| hop | to the host's own servers, and on to the nearest site that serves it if they don't. Also on to the nearest steered site, if there is none with which two servers of each reach two of the other |
| drift | the drift bound over a second, one poll, one frame and the longest round trip |
| lateness | 0.5 ms |

the p90 of every site's reads in every scope must be within twice the sum of these (`lab/sim/calm.cc`). With `leeway = true`, reads
under exception 2 don't count.

| part | half-width |
| --- | --- |
| geography | a quarter of the longest round trip in the scope, less its floors, by the best chain of sites. Half, with `anchor_sites` |
| one hop | the delay and the mean jitter to the nearest server. If its site has ceased to give time, the way to the nearest that does is allowed as well |
| drift | the drift bound over one poll, one frame and the longest round trip |
| margin | 10 µs |

### Promises that other tests check

| promise | checked by |
| --- | --- |
| The queue keeps the order of times, through cancels, forks and shutdowns; `set_limit` refuses | `tests/reader` |
| PostgreSQL's stamps follow real order, and snapshots never change, also with early release | `tests/postgres` on a record of clients through crashes, and `./dev example` on two servers while the steerer is killed |
| [Replies from the kernel](../docs/xdp.md), which the audit's software clocks rule out | `tests/xdp`, by arithmetic at the hardest slew and on real processes |
| An upgrade keeps order, and a rolling one refuses no read | `tests/upgrade` |
| A real chronyd follows the agent's NTP, and serves as a reference | CI's `chrony` stage |
| UTC at a leap second | `tests/utc`, and `tests/cases` with a real chronyd |
| Nobody without a key causes a wrong span, and a rotation needs no outage | `tests/sync`, `tests/fuzz`, `tests/cli` |
| A lost site or a host in trouble is never shown as well | `tests/fleet`, `tests/monitor`, `tests/cli` |
| The other languages give what C gives | `tests/bindings` |
| `spanclock order` proves only what the spans show | `tests/ledger` |

## From `docs/internals/scenarios.md`

A running host is **healthy** in each scope for which it reaches two running servers of one site, and those reach a majority of that scope's
voters. That must have held for 3 s. So the hosts of a site that is cut off are healthy in their site's scope.

| term | meaning |
| --- | --- |
| a running host | no fault targets it, but for `isolate`, `sever` and a `drift` within the bound. After a forward step of its wall clock, it counts from one poll and 140 ms later |
| reach | packets pass both ways. Servers may also go through a site of which two servers reach two on each side |
| two | or one, in a site of one that doesn't only vote |
| voters | the scope's servers. If they are even, one from outside breaks the tie, and it may be any. A majority of the whole cluster does as well |

If two groups of servers each have a majority by one that only votes, neither's hosts are healthy.

[A few seeds](../docs/performance/simulator.md) fail, and the judge has no excuse for them. The kinds that are understood:

- The judge binds reads from the first reading, when a new cluster's first pins may still be wide.
- The simulated operator gives `recover` 5 s and never repeats it, where the command waits 15. Hosts whose servers are mostly dead may search for 5 s, and the survivors listen 1.2 s longer.
  Seeds 710000322 and 710002957 therefore end with nobody steering. Nothing hangs: both pass if the command is repeated.
- The run ends within 3 s of the operator's last command, so no read counts for the final width.
- [An outage leaves a width](the-swarm-under-the-new-judge.md) for which the leeway has no term: beside a server that only votes, or in a scope that starts from the cluster's.
- A narrower scope widens for a while when the loss of a site makes the cluster's geography jump.
- After a long cut in a site of two, [pins may take more than 3 s to narrow again](widths-that-stay.md).
- A server's clock jumps, or it reboots beside a liar, while only one sound peer and under three hosts know the time.
  Its span must then cover both possibilities.
- A wild host [stays wrong](bugs/handbacks/wild-host-beside-stepped-servers.md) beside servers that cover a step. The judge allows that only while they are over 1 ms wider, and within the limit themselves.
- On a lossy LAN, a host's first span in a narrower scope rests on a late packet for over a second.
- A site that links two others returns, and [their scopes may narrow slowly](bugs/scopes/seed-64086677.md).
- At level 4, [a region with half-broken links](room-for-an-absent-site.md) may widen at a site that has no fault.
- [A run of lost packets](bugs/steering/seed-66003070.md) sets the p90 of a short calm stretch.
- Servers step their wall clocks while under three hosts have the time, and one of those is wild. They rightly wait, but the simulated
  operator can't vouch for the hosts and reboots none, so the run ends unsettled.

Sites, and the servers within each, count from 0. The hosts of the n-th site are dealt in turn to the machines
recorded for site n. An exchange with that site's k-th server takes the delays recorded for server k nearest in
time, in place of the site's delay and jitter, and the recording repeats. Each machine must have asked every server
that the site starts with. All other packets keep the scenario's delays.

## From `docs/internals/clocks.md`

Outvoting needs no detection. These checks only keep a liar from costing width:

- A server that two of its site contradict drops its time, and goes on as a new oscillator. Where only two disagree,
  [their hosts decide](../docs/internals/membership.md).
- An anchor that has no pin, and whose link contradicts one that has, is told so by the steerer. It goes on as a new oscillator, and keeps
  its spans. That counts as its fault only if two anchors of one site contradict it.
- An anchor that can't keep up with the time by slewing gets no more pins.

## From `docs/clocks.md`

The agent then reports a **doubtful window**. That host's stamps that touch the window prove nothing. `spanclock why` and
[`spanclock doubtful`](../docs/ledgers.md) give all windows, and the library's `spanclock_doubtful` the latest and a count of jumps. Each scope has them in its own time. Below feature level 4, a narrower scope's
are the cluster's, 500 ms longer at each end. The window comes even if the wall clock was set right before that sync, the agent restarted, or a new era began during the freeze.
It may be missed if the wall clock was set and an era began, and the agent first heard a server that knew of no new era.
If a suspend or VMClock's marker follows before the sync, only the list has a window. None comes if a reboot does, or if the clocks jump forward and back [unseen by the agent](bugs/windows/jump-and-back-ends-window-early.md).

Small errors get no window, because a change of route looks the same. These are jumps shorter than the round trip to the
servers, and rates under about three times `oscillator_ppm`. Nor does a jump that drift since the last sync could explain:
[5 ms after a cut of 25 s](bugs/windows/jump-while-cut-off-no-window.md). The next sync or two set them right, and reads follow
within 140 ms. There are two exceptions:

- An error of a few times the network's jitter [can last about 4 s](../docs/performance/agent.md), and up to
  70 µs can stay until drift covers it.
- If the host can only get wider spans than it holds, as when its own site's servers have just died, or have covered a step
  [beside fewer than three sound hosts](bugs/handbacks/wild-host-beside-stepped-servers.md), an error that fits
  in the difference stays until drift covers it, and gets no window. So does an error of any size while only one server can show it.

## From `docs/kubernetes.md`

If the release began before 0.4.0, that chart left an admission policy or webhook called `RELEASE.NAMESPACE.founds-once`, which
keeps the first revision from founding again. Delete it only after `helm uninstall`.

Deleting the namespace ends the waits. The servers infer that from DNS: for 30 s no server has been both ready and undeleted, and no agent's
pod has had an address. They ask the Services `RELEASE-staying` and `RELEASE-agents`, and believe those only while `RELEASE-published` exists.

After `helm uninstall` all servers stop, about 10 seconds after DNS has dropped their names, and `helm install` waits for that.
If you bring the release back in any other way, first wait until the old pods are gone, or stop them as above.

## From `docs/ledgers.md`

| `after` | Each event followed those whose ids its `after` names. Each reference is judged by itself, and one to a missing event is unproved. It is an error if all are missing, or if a missing id looks like a list: it holds a separator that no event's id does, or one that its own event's id lacks and that parts an event's id from the rest. |

| input | what happens |
| --- | --- |
| byte order marks, blank rows, title rows, repeated headers | passed over |
| the rules and the count of rows that `psql` or `mysql` print | passed over |
| `\N` or `NULL` in CSV; `null`, `NaN` or `Infinity` in JSON | a missing value |
| in an ignored cell, a quote that is never closed or has text after it | read as text |
| a quoted cell of several lines, of which two or more look like rows | refused, since two stray quotes would hide those rows |
| a line that looks like an event, above the header | refused |
| more cells than the header has | refused, unless they are blank and the last column is a required one |
| anything else, a failed read included | refused, with the file, the line and the cause |

A CSV file may lack its last line break only if no cut of its last cell could change the verdict: that cell is ignored,
quoted, one id from `spanclock_next_id` (but not in `after`) or a number of 19 digits. No check can see a cut between two lines.

## From `docs/postgres.md`

that it has the whole dump, and refuses all earlier times. Do the same after an update from version 1.

Leave that out if the dump seeds a subscriber to the rows and stamps. Its ledgers take the publisher's rows only until the restore ends,
and while it subscribes, only a stamp of its own ends that. The same holds for such a subscriber that is updated from version 1.

A dump fails with 40001 if snapshots were discarded while it ran, or if it began while what is now a ledger was being rewritten, replaced or
renamed. That includes the names of its columns, partitions and schema. It also includes a table that has left its ledger meanwhile, and dropping one. On a standby it also fails if `VACUUM FULL` or `CLUSTER` has rewritten
`spanclock.commits` or `spanclock.gaps` meanwhile. Run it again. Renaming a ledger's schema later fails the dump too, or waits for it to end.
On a standby its replay waits for the dump instead, and cancels it after `max_standby_streaming_delay`. Once such a transaction has called `propose` or is prepared, `read_at` and dumps wait.
A dump that leaves out `spanclock.gaps`, as with `-n` or `-t`, has none of these checks, so don't take snapshots from it.

| a promoted standby, or a recovery to a point in time | refuses the times at which the old primary may have shown more. These run from the last snapshot that reached it, or about a second before the last commit, to its first use of the clock. That second is counted from the host's last sync before the commit |
| after `pg_upgrade` | refuses the same times, since it can't tell whether there was a promotion |
| a restored dump | refuses the times from the first commit that the dump may lack to its first use of the clock. That is a commit that was under way or prepared, or any that a standby had yet to get. A dump of version 1 or 2 doesn't record those |
| a subscriber to `spanclock.commits` | is refused, also while any of its subscriptions has no tables, as after `pg_upgrade`. Once a stamp has arrived, its own transactions get numbers far above its publisher's. It keeps a scope that it has chosen or restored, and otherwise follows a published `spanclock.timescale` |
| any other database that has a subscription without tables, as after a restore | is refused until that is refreshed or dropped, unless it is at version 3, has a ledger, and has the column `txn` only in ledgers. Otherwise a publisher's rows could get in |
| a former subscriber to `spanclock.commits`, or a subscriber's dump | refuses all times before its first use of the clock after the subscription, since it can't tell what never arrived |
| a subscriber whose own ledger is fed by a publication | works. Rows are stamped as they arrive, so the publication must leave out `txn`, as in `FOR TABLE entries (account, amount)`, and the subscription must not use `two_phase` |

## From `docs/security.md`

A server that has lost its time, or covered a step of its wall clock, takes it back from the spans in its hosts'
requests. Each address has one vote, as has each machine. Of each key, the first 60 addresses of each site are heard, 240 in all, and share 15 votes at most. A server with no span waits
up to 1.5 s for those of the other sites, or 1.9 s if it is no anchor. Each edge needs three that can still
read, and more than half, unless you run `recover --trust-hosts`. Most of the server's own site may narrow that, and most of a narrower scope give
its time, but unless they are most of all, they don't outvote a third of their own that the whole vote allows, if that is three hosts: each edge is widened to hold so many.

From feature level 4 on, each scope has its own vote, among the hosts that can read in it. A host that is outvoted in a wider scope has none.

Hosts can't overrule a server whose span is readable, nor narrow it to under half of its usual width. The exception is
two servers that contradict each other, with no third: [the hosts decide](../docs/internals/membership.md).

## From `docs/utc.md`

| chronyd follows a `refclock`, and the clock is moved behind it | The `refclock` may be pulses, which chronyd numbers by its own time. So while that time is over 1 ms from the earlier measurements, one that agrees with it counts for nothing. This ends after four hours, by when another source must have numbered the pulses. Unless chronyd has `local` or reloads its samples with `-r`, it also ends when the server sees chronyd restart or notice a jump, and then take two measurements that differ, with no move of the clock. It looks at one entry of `chronyc sources -a` each 50 ms, so it may miss those of a faster poll. |
| a server's first start since the boot | It is `unsynchronized` until chronyd next polls its selected source. That takes two polls with `xleave`, `filter`, a `peer` or a poll under 8 s, and up to three of a `refclock`, whose `poll` may be 13 at most. An upgrade is no such start. |
| the same, after a chronyd that follows a `refclock` | Pulses need a number. So the server also waits for two polls of an NTP source that agrees, to within its own error. If chronyd has none, the `refclock` must have stratum 0, which pulses on `local` lack, and any other must be on the same second. To end the wait, restart chronyd while the server runs. |

The argument: a reference's interval spans both chronyd's and the selected source's raw measurements. It carries those on
the raw oscillator, whose rate may wander by 1 ppm, so no move of the wall clock reaches them. Taking its span from that interval gives "when cluster time read x, UTC was
ahead by a to b". That rests on no clock of whoever relays it, and the rate limits extend it to any other x. An edge
counts once a majority of the listed references allow it, and one of those is sound. A host adds the result to its
span, as of the [delay](../docs/safety.md) before.

## From `docs/xdp.md`

The log then says `answering hosts by AF_XDP`, and `spanclock_server_xdp_requests_total` rises. A server that
can't attach exits with code 1 and says why:

| it says | what to do |
| --- | --- |
| no such interface, or not an Ethernet interface | name the card or veth that requests arrive on |
| it has no address that `listen` covers | listen on an address of that interface. A request for any other may have come over a VLAN, and cards strip the tag before the program sees it |
| it shares its Ethernet address with another interface, as a card and its VLANs do | give the VLANs Ethernet addresses of their own, or do without XDP |
| it is a bond | do without XDP. A bond's frames belong to its members' queues, and its members have none of its addresses |
| can't open an AF_XDP socket, or can't load the XDP program | grant the capabilities above |
| it has another XDP program, or another program's socket has a queue | use another interface: a server shares none |
| its driver refuses the XDP program | lower the MTU, or see the driver's message in `dmesg` |

A small program in the kernel stamps each UDP datagram for the hosts' port and hands it to the server. It
takes only those for the interface's own Ethernet address and for `listen`. If that is a wildcard, it stands
for the addresses that the interface has at the start.

Everything else goes its usual way, the control port included. The server keeps its sockets, and they answer
what the program passes by: requests on other interfaces or for their addresses, those with IP options or
fragments, and those on a receive queue that has no send queue of the same number.

| event | effect |
| --- | --- |
| the server stops or is killed | the kernel removes the program at once, and the port is free |
| the server is paused | nothing answers after a millisecond. Each queue holds 2,048 requests, and those older than 150 ms expire |
| a request waits for a reply thread | its upper edge is as of the stamp, so the wait adds no width |
| `ethtool -L` changes the queues | the kernel refuses to remove those in use, and the sockets answer for new ones |
| the link goes down and up | the server carries on |
| the interface is deleted and made again, or changes its Ethernet address | the sockets answer until a restart |

A reply thread that has a backlog, or is over half busy, gives the program a **lease**: its reply of one instant, good
for 1 ms. The program authenticates each request, adds the lease's age to that reply, and signs it. After 50 µs it passes
a request to the thread, which checks its clocks and renews the lease. Leases stop when the load falls under 20%.

The program has only slewed clocks, so a lease's age adds a quarter of itself to the reply's half-width: about 10 µs.
A server that is slowing its hosts down renews after 200 µs instead, which costs 30 µs and raises its capacity.
`spanclock_server_kernel_replies_total` counts these replies. Threads still answer requests for a list of servers, and
all requests while the server wants its hosts' time or its wall clock was just stepped.

A small program in the kernel stamps each UDP datagram for the hosts' port and `listen`, and hands it to the server. A wildcard stands
for the addresses that the interface has at the start. The server's sockets answer all other requests, such as fragments and those on other interfaces.

## From `docs/deployment.md`

To carry more hosts, give a site more servers. [One server's capacity](../docs/performance/limits.md) says how many it
needs. The steerer appoints an anchor for every 2,500 requests a second, from the servers other than itself. A site has
16 at most, or its equal share of 96. One is dropped after each 10 s without need, down to `anchors_per_site`. Where local
round trips are under 0.2 ms none is added, because a server without a pin is then nearly as narrow.

A slow server widens no other. It gets a wider pin or none, and another server of its site takes its place. Nor does
[a site that is slow or half cut off](../docs/how-it-works.md).

## From `docs/how-it-works.md`

From feature level 4 on, a site or region whose pins are under 60 µs is **brisk**. Its frames come twice as often, and its holds are shorter. Its steerer is
replaced after 50 ms of silence, plus twice the longest delay that it has lately seen. On busy machines that rises to `takeover_ms`.

Two things shorten that last hop, where both server and agent are of 0.5.0 or later.

| | what it is | when it is missing |
| --- | --- | --- |
| a **trail** | An anchor's reply also bounds the last 140 ms, which is [what programs will read](../docs/safety.md) next. | From the kernel's replies. With UTC references, only a site's scope has one. |
| a **follow-up** | A second packet says when the reply left the server's kernel. | Over round trips above 0.25 ms, by XDP, and from a server that is over a fifth busy or paces its hosts. |

| verdict | the server | its pin | a spare takes over after |
| --- | --- | --- | --- |
| `sound` | is an anchor | shares the distance | |
| `recovering` | is in a site that lost precision | the same | |
| `half_connected` | reaches some anchors only through others | the same | 0.6 s |
| `alone` | is its site's only anchor, where hosts need two | fitted around the others' | |
| `trails` | is a little slower than its site's others | the same | |
| `slow_site`, `slow` | has slow links, with its site or by itself | the same, and every 2.5 s while it widens faster than the slew | 2 s |
| `cut_off` | has lost links that no others make up for | the same | 0.6 s |
| `unrelated` | has no measurement that ties it to the others | none | 2 s |
| `strained`, `runs_ahead`, `contradicted`, `clock_fault` | has a clock that misbehaves | none | 0.4 s |
| `silent` | doesn't answer | none | `takeover_ms` and a few frames |
| `spare` | is no anchor | none | |

With over 12 anchors, each is polled less often, and a lost link takes longer to show.

At feature level 4, a site or region whose pins are under 60 µs is steered faster, or **briskly**: it gets twice the frames, and replaces its steerer after as little as 50 ms of silence.

## From the known issues

| A reference stays wide for four hours. | It follows a `refclock`, and its machine is paused for under 10 s and then has its wall clock set right. That looks like a step among pulses. So does a longer pause or a mended receiver, if the server is down just then, the wall clock moves in the last two polls before chronyd's first update, the source's samples are all alike or too quick to follow, or chronyd has `local`. | Restart its chronyd while the server runs, without `local` or `-r`. | [1](../tests/cases/utc/receiver_mended_while_server_is_down.py), [2](../tests/cases/utc/noiseless_samples_keep_reference_wide.py) |

Hosts need only two of a site's anchors, so the distance is shared among each site's quickest. Every other anchor is
fitted around those, and pays for its own slower links.

## From `docs/comparison.md`

With 5 servers and 20 clients on loopback, which sync every 4 s, the worst second's p99.9 half-width after that crash was
5.75 to 5.95 ms, and the takeover took 11 s. Spanclock 0.2.0 had 1.23 ms and 0.25 s.
