# The journal

Each file is one design decision: the problem, the options with their numbers, and what failed. An entry describes
the code as it was then, in the words and figures of that time. [The manual](../docs/README.md) describes the
present.

Each file in [`bugs/`](bugs/README.md) is one bug instead: who found it, how it showed, its cause, the fix and what that cost, or why it is
still open. Most have [a case](../tests/cases/README.md) of the same name.

Start with [pins, not leases](pins-not-leases.md), [three anchors](three-anchors.md), [two sources or
none](two-sources-or-none.md) and [what broke as it grew](bottlenecks-in-order.md).

| subject | entries |
| --- | --- |
| steering | [sharing the distance](anchor-per-site.md), [pins that hold](holds.md), [narrowing after a gap](credit-for-a-gap.md), [frames and slow disks](saved-horizon.md), [trying to break the argument](reviewing-the-argument.md), [widths that stayed](widths-that-stay.md), [a smaller policy](a-smaller-policy.md), [a slow server pays](a-slow-server-pays.md), [anchors by load](anchors-by-load.md), [while a site is away](time-while-a-site-is-away.md), [a steerer for each scope](own-scopes-on-paper.md), [who pays for a fault](whoever-has-the-fault-pays.md), [first pins and a lost reply](first-pins-and-a-lost-reply.md), [the steerer's links](the-steerers-links.md), [its load](the-steerers-load.md), [room for an absent site](room-for-an-absent-site.md) |
| own scopes | [base spans and leases](base-spans-and-leases.md), [building base pins](building-base-pins.md), [building leases](building-leases.md), [attacking leases](leases-attacked.md), [attacking their mends](breaking-the-objections.md), [breaking 0.7.0](breaking-0.7.0.md), [leases on hosts](leases-on-hosts.md), [attacking them](base-pins-attacked.md), [in code](own-scopes-in-code.md), [in the register](scopes-in-the-register.md), [weighing the voters](weighing-the-voters.md), [their steerers' reach](a-scope-steerers-reach.md), [their eras, up to the host](eras-to-the-host.md), [an operator's words](words-for-one-scope.md), [what they cost](own-scopes-costs.md), [what their disks can't show](what-a-scopes-disks-cannot-show.md), [an independent check](own-scopes-checked.md), [the old tests](old-tests-at-level-four.md), [judging leases](judging-leases.md), [whole floors](whole-floors.md) |
| a site's width | [where it stands](a-sites-width.md), [trails](trails.md), [follow-ups](follow-ups.md), [a brisk scope](a-brisk-scope.md), [an independent check](checking-trails-and-brisk-scopes.md) |
| networks | [smaller datagrams](smaller-datagrams.md), [several source ports](several-source-ports.md), [NATs and name servers](sparing-nats-and-name-servers.md) |
| sources of time | [two or none](two-sources-or-none.md), [modelling them](modelling-time-sources.md), [declaring a site](declaring-a-site.md) |
| election | [one takeover](one-takeover.md), [epochs reserved ahead](epochs-reserved-ahead.md), [seats and incarnations](seats-and-incarnations.md), [servers that move](moving-servers.md), [the field's words](the-fields-words.md) |
| recovery | [trusting hosts](trusting-hosts.md), [the wait for an era](the-wait-for-an-era.md), [an operator's word](an-operators-word.md), [strays](strays.md), [where a word counts](a-word-counts-where-it-was-given.md), [a step or a freeze](a-step-or-a-freeze.md), [witnesses of a freeze](witnesses-of-a-freeze.md), [naming an outage](naming-an-outage.md), [who can say that nobody steered](who-can-say-that-nobody-steered.md), [a word after frames resume](a-word-after-frames-resume.md), [what the fixes for 0.6.0 broke](breaking-the-fixes-for-0.6.0.md), [breaking those for 0.7.0](breaking-the-fixes-for-0.7.0.md), [the floor of an era](the-floor-of-an-era.md), [what hosts hold back](what-hosts-hold-back.md), [objections to an era](objections-to-an-era.md), [choosing the length of an outage](choosing-the-length-of-an-outage.md), [what lapses at a pause](what-lapses-at-a-pause.md), [eras keep the date](eras-keep-the-date.md), [a sample of every site](a-sample-of-every-site.md), [hosts bear out a step](hosts-bear-out-a-step.md), [trying to break it](breaking-the-recovery.md) |
| hosts | [two servers a round](two-servers-a-round.md), [best edges](best-edges.md), [whom a host believes](whom-a-host-believes.md), [choosing a site](choosing-a-site.md), [a host's own jump](a-hosts-own-jump.md), [shedding load](shedding-load.md), [the aim](the-aim.md), [one ballot](one-ballot.md), [a list of doubtful windows](a-list-of-doubtful-windows.md), [margins for silences](margins-for-silences.md), [dissent among near hosts](dissent-among-near-hosts.md), [trying to break those](breaking-the-hosts-fixes.md), [one schedule](one-schedule.md), [finding a server's capacity](finding-the-capacity.md), [keeping it](keeping-the-capacity.md), [tickets](tickets.md), [the schedule on machines](the-schedule-on-machines.md), [crowds between continents](crowds-between-continents.md), [sparing the seeds](sparing-the-seeds.md), [the health of a site](the-health-of-a-site.md), [crowds after a review](crowds-after-review.md), [the widest host](the-widest-host.md), [the new pacing on machines](pacing-on-machines.md), [the target's last limits](the-last-limits.md), [dating the report on seeds](dating-the-report-on-seeds.md), [the hull of a vote](the-hull-of-a-vote.md), [one record of untested reads](one-record-of-untested-reads.md), [remote handles keep their progress](remote-handles-keep-their-progress.md) |
| clocks | [the witness](witness-clock.md), [packet stamps](packet-stamps.md), [the kernel's line](the-kernels-line.md), [transmit stamps](transmit-stamps.md), [doing without them](no-transmit-stamps.md), [evidence at the reader](evidence-at-the-reader.md), [measuring oscillators](measuring-oscillators.md), [settings are not steps](settings-are-not-steps.md), [readers without the VMClock](readers-without-the-vmclock.md) |
| reads | [the read path](read-path.md), [delayed time](delayed-time.md), [handing over an edge](handing-over-an-edge.md), [ids](ids.md), [one state for all copies](one-state-for-all-copies.md), [one queue for waits](one-queue-for-waits.md), [the light cone](the-light-cone.md), [floors along the arc](floors-along-the-arc.md), [estimating commit waits](estimating-commit-waits.md) |
| UTC | [an interval for it](utc.md), [clocks behind chronyd](clocks-behind-chronyd.md), [evidence of UTC](evidence-of-utc.md), [the end of leap seconds](the-end-of-leap-seconds.md) |
| the server process | [threads](server-threads.md), [control port queues](control-port-lanes.md), [reply batching](reply-batching.md), [AF_XDP](af-xdp.md), [leased replies](leased-replies.md), [nothing on the side](nothing-on-the-side.md), [files and interfaces that fail](files-and-interfaces-that-fail.md), [one table of resets](one-table-of-resets.md) |
| formats | [formats that grow](formats-that-grow.md), [frames in fragments](frames-in-fragments.md), [growing the page](growing-the-page.md), [one release beside this one](one-release-beside-this-one.md), [only beside 0.6.0](only-beside-0.6.0.md), [an old server that can't steer](an-old-server-that-cannot-steer.md) |
| tools and integrations | [administration](administration.md), [a local cluster](local-cluster.md), [the fleet](a-view-of-the-fleet.md), [what is not seen](what-is-not-seen.md), [evidence for explanations](evidence-for-explanations.md), [ClockBound and NTP](feeds.md), [Kubernetes](kubernetes.md), [the expected half-width](expected-half-width.md), [ClockBound 3's segment](clockbound-shm1.md), [packages that carry the library](packages-that-carry-the-library.md), [hosts that come and go](hosts-that-come-and-go.md), [tokens and their conversion](tokens-and-conversion.md), [zones](zones.md), [two regions from the manual](two-regions-from-the-manual.md) |
| ledgers | [checking one](checking-a-ledger.md), [serial and real order](serial-and-real-order.md), [input that was not read](input-that-was-not-read.md), [auditing a day](auditing-a-day.md), [watermarks](watermarks.md), [a fake clock](a-fake-clock.md) |
| PostgreSQL | [snapshots](snapshots-in-postgres.md), [DDL and replication](postgres-ddl-and-replication.md), [copies of a database](copies-of-a-database.md), [gaps for restarts and old pasts](gaps-for-restarts-and-old-pasts.md), [early release](early-release-in-postgres.md), [ATTACH takes the lock](attach-takes-the-lock.md) |
| simulation | [sites in parallel](sites-in-parallel.md), [where the time goes](where-the-time-goes.md), [the oracle](the-oracle.md), [what the swarm found](what-the-swarm-found.md), [sorting the wide seeds](sorting-the-wide-seeds.md), [the swarm of 0.7.0](the-swarm-of-0.7.0.md), [judging base pins](judging-base-pins.md), [leeway](leeway.md), [a plain judge](a-plain-judge.md), [the old excuses](the-old-excuses.md), [recorded delays](recorded-delays.md), [drawing accidents](drawing-accidents.md), [planted bugs](planted-bugs.md), [a judge that counts every host](a-judge-that-counts-every-host.md), [half-broken networks](partial-faults.md), [the swarm under that judge](the-swarm-under-the-new-judge.md), [aiming the swarm](aiming-the-swarm.md), [checking changed tests](checking-the-changed-tests.md), [the swarm's last percent](the-swarms-last-percent.md) |
| real processes | [faults without root](faults-without-root.md), [checks that failed now and then](checks-that-failed-now-and-then.md), [20,000 processes](twenty-thousand-processes.md), [a million hosts](a-million-hosts.md), [the lab's own delays](the-labs-own-delays.md), [delays at the endpoints](delays-at-the-endpoints.md), [separate machines](separate-machines.md), [what the large swarms found](what-the-large-swarms-found.md), [the audit](an-independent-audit.md), [CI on two cores](ci-on-two-cores.md), [CI by ctest](ci-scheduled-by-ctest.md), [CI in two lanes](ci-in-two-lanes.md), [unity builds](unity-builds.md) |
| what can't be fixed | [exposures that stay](exposures-that-stay.md), [what no server can tell](what-no-server-can-tell.md), [what clients can't tell](what-clients-cannot-tell.md), [what a database can't tell](what-a-database-cannot-tell.md), [refuting those arguments](refuting-the-arguments.md) |
| the code | [the tree](the-tree.md), [a quorum that is only Raft](a-quorum-that-is-only-raft.md), [where the manual contradicted itself](where-the-manual-contradicted-itself.md), [a manual for newcomers](a-manual-for-newcomers.md), [what the fixes of 0.4.0 cost](what-the-fixes-cost.md), [its last check](the-last-check.md), for 0.5.0 [the record](the-record-of-0.5.0.md), [the changed tests](checking-the-changed-tests-for-0.5.0.md), [the measurements](measuring-the-release.md) and [what is left](what-0.5.0-leaves-open.md), for 0.6.0 [the known bugs of 0.5.0](the-known-bugs-of-0.5.0.md), [a third site for the region](a-third-site-for-the-region.md), [the changed tests](checking-the-changed-tests-for-0.6.0.md) and [the costs](what-the-fixes-for-0.6.0-cost.md), for 0.7.0 [the record](the-record-of-0.7.0.md), [the measurements](measuring-0.7.0.md), [the changed tests](checking-the-changed-tests-for-0.7.0.md), [those of 0.7.1](checking-the-changed-tests-for-0.7.1.md), [leads that nobody has followed](unfollowed-leads.md), [internals in detail](internals-in-detail.md), [listing the open bugs of 0.7.1](listing-the-open-bugs-of-0.7.1.md) |
| baselines | [the first working version](first-working.md), [other clocks](other-clocks.md), [a second look at them](peers-again.md), [past runs](past-runs.md) |
| replaced by three anchors | [outvoting a server](outvoting-a-server.md), [slip](slip.md), [narrowing one site](narrowing-one-site.md) and [its patch](narrowing-one-site.anchor-twice.patch) |
