# Building base pins

This is step 1 of [the design](../spec/leases.md): each site and region steers itself by default, and stays near cluster time. [The entry before](base-spans-and-leases.md) says why.
Here is what changed on the way from the paper to the code. All figures are simulated, at one seed unless marked.

## What it gives

Half-widths in ms, in the scope that is hit. The first two columns are the studies' of 0.6.0, 5 s after power returns. The last is the widest from 15 s after.

| fault | level 3 | level 4 | base pins |
| --- | --- | --- | --- |
| a site in a region loses power for a minute | 0.11 | 34 | 0.12 |
| the same for ten minutes | 0.11 | refuses | 0.12 |
| the same, on old disks | 0.11 | 92 | 0.12 |
| the same, on empty disks | 0.12 | refuses | 0.12 |
| a site outside any region | 6.2 | 42 | 6.4 |
| a whole region | 6.2 | 42 | 6.7 |
| a lone site, 220 ms from the others (the widest of all) | 211 | | 211.1 |
| a region's steerer pauses as it is founded (the widest from 7 s on) | | 163 | 0.59 |

The study's runs with unheard survivors were in order at 60 seeds each of kept, old and empty disks.

## Decisions

**Hosts see level 3.** Scopes share the cluster's era, so replies have `own_scopes` false, and no agent or library changed. Agents of 0.6.0 need nothing.
The other way was to reuse level 4's eras for each scope, and number them alike. That would have kept `may_share_era` and the lists of doubts for each scope, for no gain until leases come.

**The step is a feature level.** A server of 0.6.0 at level 3 would act on any table of scopes that it is sent: it would take a scope's office and never be answered, and as the cluster's steerer it would pin the scopes beside their own steerers.
It refuses a level above 4, which is the lock that we need. The rise is not counted as a change of the roster, so restored disks from before it are no strays, and just rise again.

**A server of 0.6.0 steers while one can.** The smoother way was to let a new steerer pin all scopes while an old server answers. It is as safe, but keeps several timelines in a frame for good.

**The cluster's steerer makes the births.** On paper a scope's steerer sent its first pins to the cluster, and sites waited for their region. That puts the first read in a site's scope two or three long round trips after the cluster's, at every founding and every new era.
The cluster's own round has all that a birth needs, and its new pins serve as spans. So all scopes begin in the era's first frame, as at level 3.
I first let sites without anchors of the cluster go without a birth. They began 3 to 30 ms wide in five scenarios, so the paper's way stays too, and both share the code.

**A birth aims at the cluster's center.** Aimed at the region's, a site began 3.5 ms wide in one scenario, since a wrong floor had put the region's center beyond the site's offset.

**The offset rises at the slew, not at the drift bound.** The faster rate follows a slow site better. But disks from before the step allow only for the slew, and 0.6.0 reads the same field.

**The offset includes the hold's spare.** At `takeover_ms = 1000` the spare is 0.4 ms, which left nearly no room between two near sites.

**A permit lasts 2.5 to 10 s.** The wait for an era grows by as much. Ten seconds is 1% of the default wait, but a quarter of that at `refuse_ms = 10`. Frames need no forced rate: a steerer without a permit tries again every 0.5 s, and so falls in with slow frames.

**Heartbeats say what is committed.** A follower holds frames that may never commit. My first thought was to let each frame carry the permit of the one before, which is committed. But that delays every permit by a frame, which may be 10 s.
The other was to send permits with the pins, which only the cluster's anchors get.

**The first steerer builds on the birth.** Otherwise it allows for lost frames, and its pins widen by 0.05 ms a second for two holds: 0.2 ms at `takeover_ms = 1000`. It needs tokens that are older than the pins.
Where `found` follows the election within 0.2 s, it may not have them.

## A hole that the paper had

`recover --down-for` loosens the limits that the check has set since a gap, because the check allowed for a lost pin that the word rules out. A resume's limit did not allow for that pin, so credit on top of it would be a wrong order.
Level 3 never met this, since one frame spent the word for all scopes. I found it while tracing the opposite fault: a site stayed 9.4 ms wide after the word, because its tether held the one frame that had the credit as wide as its region still was.
One rule mends both. Each row keeps what the old pins allow, apart from its own pin (`Row::before_gap`), and once a resume's proof has been on offer, credit goes only to that.

## What is worse than level 3

The cluster no longer knows a scope's pins. So when most of a scope's servers restart, nobody can prove that it went unsteered, and it narrows at the slew from where its hosts had drifted: 0.9 ms after 2 s down, where level 3 was narrow at once.
That failed 3 of 400 seeds of the swarm, whose judge now allows for it. Withholding permits from a silent scope would give the credit back only from 10 s on, and leases would undo that.

## Deleting the cluster's pins of narrower scopes

Every steerer now pins one scope, so a reviewer, a model, deleted the plan's several timelines. The simulator's digests were the same before and after in all 21 scenarios that were compared.
A frame of 0.6.0 still decodes. Opening it drops the other timelines and clears `has_every_scope`, so a steerer of 0.6.0 that follows takes those scopes for lost, and goes on by the scope offset.
That offset rises as it did, since 0.6.0 and the births of level 4 rest on it.

The rule's random play had covered the proof from the cluster's pins, but not the one from permits that replaced it. Once ported, it found [a permit that spared too little](bugs/scopes/permit-spares-too-little-for-a-hold.md).

## The swarm on the finished step

2,000 fresh seeds from 5202700001, at 0254f5d3, gave no wrong answer. Fifteen failed otherwise, where 0.6.0 failed 11 of another 2,000: thirteen by width, and two by refused reads (5202701215 and 5202701824).
None of them has been traced. The judge put wide reads in 163 seeds down to a scope that was cut off, which leases are to mend.

## Planted bugs that got away

Three planted bugs went uncaught once own steerers were the default. The test of a new era's start ended before the longer wait did, and now plays 11 s more. A silent site's rest is now shortened in two places, so its bug is planted in both.

**`steerer-loses-the-seats` no longer shows `seatless-register-spreads`,** at 205 seeds from level 3, 56 at level 5 and 8 at level 4. The scenario still runs, now among the faults, since every regression must show a bug. Only the unit test is now held to catch that bug.
The bug needs an old disk that differs from the present one by its seats alone. The table of scopes now differs too, and [a new scenario](checking-the-changed-tests-for-0.7.0.md#the-register-without-seats) shows the bug again.
