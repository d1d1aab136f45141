# A second checker, on real processes

**Problem.** The lab's oracle and the product grew up together, so a wrong belief could sit in both.
The simulator also has no scheduler: a state machine's output takes effect at the instant of its input.

**Choice.** A separate checker that sees only what clients see, records first and judges afterwards.
Judging a record means that a violation of each kind can be forged into a copy of it, in a second, so
every run of `small` shows that its checks can fail.

Order alone is a weak check: a span that is wrong goes unseen unless another host's opposite edge is
near. So the audit also asks whether any clock within the rate limits fits all spans. With the planted
bug `wait-for-center`, one run broke commit wait's own promise 2 times and the rate check 3,167 times.

**What it found.** The doubtful window ended when the reply that showed the jump arrived. Readers keep
the wrong span until the page is written, and on a busy machine that was 3 ms later. Three of the first
40 seeds had reads that were wrong and outside the window. No simulation could have shown it. The
agent now publishes the window with no end, reads its clock, and then closes it.

Then, with the agent dead, a host's clocks went back 372 ms. Readers refused only behind the baseline,
which may be a second older than the span, so they ran the span backward and answered. The next agent
saw that the span lay in its future, dropped it, and so had no jump to report. Readers now refuse
while both clocks are behind the span, which leaves nothing to report.

Last, a `recover` that gave up a roster but removed nobody kept the old roster's version. The lost
version would have been issued again, and the disks still testified to it, so after the next reboot
of all servers they waited for an operator once more. It took two rare episodes in a row to show.
Every ordered recovery now raises the version, and the audit checks versions directly. That check
then caught a second `recover`, on disks from before the first, being undone by a removed server: both
orders had added the same million to the count of changes. An order now adds the epochs that have passed.

**Scopes, ids and accidents.** Random faults had found nothing in 9 billion reads, while ordinary
accidents gave disorder of up to an hour. So each accident became an episode, written from its description
before its fix. On the code from before, four broke the checks at once: the cut-off survivor (8 s), the wild host
that calls first (76 minutes), the hasty `recover` and the restored snapshots. That shows that they can.

For scopes we could have run one client for each, or let every check know of them. Instead a client has a
thread for each kind, every row names its timescale, and the same checks run on each kind's rows. Eras
used to be cut out of the servers' logs by time. Grouping by the era that a read names is shorter, and
also catches a wrong name.

Episodes found what the reproductions of the same accidents had not, since they go on afterwards:

| episode | finding |
| --- | --- |
| a cut-off server returns with a span just past the refusal limit | It narrowed, and the other eleven widened for good, with no alarm. |
| all servers reboot, and four hosts in four sites kept the time | Each server heard fewer than three, so the cluster waited for a new era. |
| a server is *started* after a restore | The saved baseline was dropped as broken, and with it the sign of the restore. The note counted, a saved change was lost and an epoch reused. |
| servers reboot in turn, or on the disks from `init` | The cluster's scope was back at 0.2 ms, and a site's own was 10 to 35 ms wide over a minute later. |

We also tried 40 other accidents, by scripts that are not kept, such as cloned servers, swapped disks and addresses, dead clock
batteries, a cleaner in `/run` and swapped coordinates. One kind gave disorder: several servers of a site
frozen together, as on one hypervisor. With three anchors to a site, that site then took the whole cluster
back 2 s, where one anchor had kept the harm inside it. Each server had seen its wall clock step forward,
which servers now heed. With no such step it is still an exposure.

Each fix was then tried in the same way, and the one for frozen servers needed three more. Thawed servers
answered remote reads for up to 45 ms before anyone contradicted them. Hosts that were frozen with them
handed the wrong time back. And the silence that closed the first gap made healthy hosts refuse for 10 ms
after an ordinary step of every wall clock.

**Floors that change.** The argument assumed that no packet beats "the" floor, as if all nodes held the same one. An
episode changes floors by the book, and moves each link's delay from one direction to the other, so that no round trip
tells. That and a second look at the code gave three faults:

| fault | fix |
| --- | --- |
| A host that was away while a floor was lowered used the old one until its directory came. | It uses none once a reply names a later roster. |
| A server did the same until its roster caught up. | A reply to a poll states its floor, and the lower one counts. |
| A raised floor was added to packets from before the link got slower. A link keeps its best packet until drift outweighs it, which is for ever if both oscillators sit at their limits. | A server drops its links to a site when their floor rises. |

The steerer may still get one report from before the rise. Closing that would take a roster version in each probe, and a
round thrown away at each change. One frame moves a pin only by microseconds of slew, so we left it.

**A liar that was caught, and then left alone.** One seed broke `one_timescale` in a site's scope, by 0.5 ms. A server's
clocks had jumped, and it had started afresh. Four seconds later it was its site's only survivor of a `recover`. After
lost frames, rows stand in for spans, and a site's only member is believed alone. That included its row on the oscillator
that had jumped, which was still there because the scope was wide. A script of just these steps then broke the cluster's
scope too, in one run of nine; 48 simulated tries did not. Now only that member's newest row counts, and no rows count
against the report's own span. That left one run in six wrong, in which the server had not yet got the site's time back,
and so had no span. So its row doesn't count either if the cluster's time contradicts the time that its counter shows.

Left open at release 0.2.0, each of which failed some seeds of `large`:

- A host heeds a step of its wall clock only two polls and at least 350 ms after its last sync. With `poll_ms = 20` it
  was frozen 280 ms after, and read wrongly for 90 ms.
- A host stays with its site's only server when that is cut off from the others. So it can't contradict a hasty
  `recover` there, which then undoes a saved change.
- While a host's span slides, its page seems to gain on the agent at every poll. At the refusal limit the agent drops a
  narrow scope's span, and a reader sees the width leap by up to 2 ms.

Also open then:

- One wild host that restarts at three new addresses casts three votes, and can set the time after all servers reboot.
- A site's servers that are all frozen within 3 s of an ordinary step of their wall clocks are not caught.
- A site with few hosts, whose servers all lose their time twice, keeps 5 to 17 ms in its own scope for minutes, and
  one with no host left may have none. `large` then fails `stays_up`.

**The audit's own excuses.** After the fallbacks went, each waiver was compared with docs/guarantees.md. Three were wider than anything it states.

| waiver | what replaced it |
| --- | --- |
| After each episode the cluster had 90 s to be healthy, and no read in that time was judged for width. | `heals_in_time` holds those reads to the rule of 3 s, with the excess that the record's own faults allow. |
| At 6,666 ppm the limit on width was waived, and with it the demand that reads succeed. | A second of the drift bound. |
| Once all disks had gone back to `init`, no host owed a narrower scope at all. | They owe it, wider by D. |

The simulator's judge had a like hole: it excused any wait that `status` counted down. With handbacks switched off, a cluster whose
servers had rebooted passed. It now asks whether three sound hosts can read. That failed none of 2,000 seeds.

One seed failed through the audit's operator, who gave `recover --trust-hosts` once, 1.5 s after rebooting a wild host. Servers remember a host
for 3 s, and rightly refused. The same episode demanded a doubtful window of that host, which never synced before its reboot.

That seed then failed again, since hosts 18 ms away handed the time back, and 25 ms take over two minutes to fade. Health within 90 s was a
demand that no promise makes. A run that serves but is still wide now ends there, and is judged by how fast it fell. And a cluster counted as healthy
with one server at 1.5 ms and the rest at 11, so each host's own servers must now be narrow too.

A seed broke `growth` by 43 ns, which looked like noise. It was a tolerance of 100 ns for accumulated rounding, used in a place where none
accumulates, so that it let through the last 86 ns of a real narrowing. A sweep over the instant of the sync gave 49 ns, and 4 ns without it.

**Trying to break an argument.** A fix said that a freeze doubt now takes "three hosts that cover no step". Reading the code for where it *knows* that
gave the hole: it inferred it from half of the server's own step. Every test had stepped the wall clock by just the length of the freeze. With 300 ms more,
a scenario of ten lines put reads 97 ms out of order, and late replies of a sound site did the same. `site_thaws` then showed it on real processes in three
seeds of four. Of random freezes with unequal steps and slow links, 19 in 400 failed. With [the rule that replaced it](witnesses-of-a-freeze.md), 2 in 1,000 did,
both outside its assumption.

**A crash that no simulation had met.** An agent that was paused past the refusal limit died on waking, in one seed of about 40. A reply that had waited in its
socket came while it was asking its seeds again, and so counted as a vote with no sample behind it. Our first cure, from reading the code, was for another path
to the same state. Only a test that reproduced the crash showed that it did nothing.

**Wrong guesses.**

- A relay in Python was to be fast enough. With 14 servers on a loaded machine, two runs had no
  frames for seconds, which looked like a failed election. That did not come back with a relay in C++.
- On a machine with 80 runnable processes, a run at low priority had no frames for seconds, while no client stalled.
  Commits and remote reads were slow alike, which points to the relay. It now logs its own waits.
- A far host that jumped was to heal within three polls on any machine. With 60 runnable processes it failed to in 2 of 88
  tries, both beside waits of 10 to 50 ms in the relay. Jitter hides such an error, as the docs say, so that one check now
  needs a relay that was never 5 ms late. At 1 ms it was skipped in all of 110 tries, none of which had failed; at
  5 ms, with 25 to 35 runnable processes, over half are judged. Letting the host settle first did not help.
- The cluster counted as healthy once every host was narrow. After a migration was undone, hosts were narrow for one more
  second while all servers were 39 ms wide. Some server must now be narrow too.
- The forged answer of a host that fails to heal lay beyond that host's own span. The check compares with the other
  hosts' spans, so it missed the forgery whenever those were wide.
- A paused agent went on by itself. The audit had been left in an orphaned process group, to which
  the kernel sends SIGHUP and SIGCONT.
- The 5 ms limit was at first applied to every setting. At 6,666 ppm, spans grow by 23 ms a second,
  and an ordinary late frame passes it.
- Pausing a steerer was to test that its frames are rejected. But its successor's heartbeats wait in
  its queue, so it steps down before it proposes, and the planted bug `no-epoch-check` passed. It is
  now cut off instead, and comes back just as its successor is paused.
- A far host's clocks first crept at up to 10 times the bound. At 100 ppm that passed even with both of
  the agent's defences switched off: widening and the other spans' slack hid it, with over 1 ms to
  spare. The rate now uses up most of a round trip in 6 s, and the same build errs by 20 ms. Either
  defence alone keeps the span within the limit, so the episode also demands a window.

## A favourite that nobody asked

One of 32 seeds on quiet machines let a hasty `recover` evict five live servers of six, and undid a saved change. The lone server's
site was unmasked, and had just gained a second member. A host shows a cut-off server that others still steer by going on asking it. It took turns
among its two favourites unless one had failed, and visited only servers that were no favourites. So a favourite that gave no time was
never asked again. In a masked site both are needed, which had hidden this. Visits now include a favourite that has failed.
The seed evicted the majority again on the old binaries, and is refused on the new.
