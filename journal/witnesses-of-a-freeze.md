# Witnesses of a freeze, and the era that a backup missed

The rule of two sources came with two new pieces: a server's doubt after a forward step of its wall clock, and an
allowance in `era_start` for an era that restored disks have missed. The scenarios that had prompted them passed. A
second reading asked of each threshold what it takes for granted, and wrote a test for each answer. Four failed.

| what was taken for granted | the test | before | after |
| --- | --- | --- | --- |
| One witness that kept step is sound. | `frozen-site-and-a-host-that-lags`: the only host in reach loses the same 100 ms, with no step | 13 of 16 seeds wrong by 97 ms | 0 of 16 |
| The counter lost the whole step, or nothing. | `frozen-site-whose-walls-were-behind`: a freeze of 20 ms, and a step of 80 | 20 of 20 wrong by 19 ms | 0 of 40 |
| A peer that is in no doubt was not frozen. | `AfterAStep.FrozenPeersWhoseStepsComeALittleLaterDoNot` | narrowed to the wrong time | covers the step |
| An era that began at once leads by the wait. | `era-from-a-backup-after-slow-disks` | 20 of 20 went back, by 9 to 29 s | 0 of 40 |

**How many witnesses.** Clearing the doubt is taking an upper edge on somebody's word, so it needs what any source
needs: two servers of one other site, or three hosts. Covering is always safe, so one witness of lost time is enough for
that, and it outweighs all others. Of 600 swarm seeds the same ones failed before and after. In one more the operator
had to step in: one site had rebooted, and the other, whose wall clocks stepped, had two hosts. A cluster of one site
still settles for one host once all have had time to ask. With the second site taken out of the first row's scenario, 13
of 16 seeds are wrong.

**How much was lost.** Half of the step tells "all" from "nothing", but a step also corrects whatever error the wall
clock had. So a host whose span crosses the server's, or a link that gains more than its old round trip, now shows lost
time too. A loss below what the witnesses can resolve still goes unseen.

**When to cover.** A frozen peer whose wall clock has yet to be set looks sound in every way, so no evidence can tell.
Ignoring only such peers' answers would not do, since the steerer would pin the covered server by its links to their
rows. So the server stays in doubt for 250 ms before it covers. That is an assumption about hypervisors, not a proof.

**How far an era leads.** It begins above the saved horizon, which runs ahead by up to two steps of 40 s on slow
disks. The 2% of slack in the default wait, 20 s, had hidden the usual 5 s. The allowance now holds all 80 s.

**Two wrong guesses.** A first scenario for the first row failed one seed of 20, and none after the fix. But it did not
catch the planted bug: the wrong reads had been the lagging host's own. The scenario meant for the third row stepped two
wall clocks back and then forward again, and failed 3 seeds of 30. It went on failing after the fix. The two steps
forward had added up to twice the freeze, which is how the second row was found.

## The last timer

A cluster of one site still cleared a doubt on one host's word once all had had a poll to ask, even if that host covered a step
of its own. It was kept so that one correction of every wall clock would cost nothing. But a hypervisor that holds a site's servers
and one host, and whose network returns late, looks just the same. No evidence tells the two apart: the host that would object is
by definition one that hasn't been heard, and servers keep no list of hosts.

| option | outcome |
| --- | --- |
| Three hosts after the timer, stepped or not | The same hole, with three hosts on the hypervisor. |
| Jump ahead by the step, in place of widening | An unheard host may as well be one that never stepped, and it would then be behind. |
| **Never count a host that covers a step** | Built. 4 of 270 scenario files and 5 of 2,500 seeds failed, all with every wall clock of a lone site stepped in one instant. |

The first version of that left servers in doubt for minutes, 155 s after a step of 87 ms, waiting for a witness that could not come,
while their hosts were 45 ms wide anyway. So three hosts that stepped too now make a lone site's server cover the step, and frames go
on. With fewer than three hosts, `status` names `recover --trust-hosts`, which had no effect on a doubt; it now lets one host clear it.
The judge had to learn that one fault can leave a step untested, and it still binds a lone site with three hosts of its own that didn't step.

The cost falls on clusters whose nodes share a wall clock. Machines that step even a few round trips apart witness for each other.

## Whose wall clock an era starts from

Fourteen seeds in 200,000, and two in the next 100,000, put stamps back by seconds after a restore. Their wall clocks were up to 100 s apart. The start used the median
wall clock of the anchors that had answered that round, and a missed era had used that of other anchors.

No rule over a part of the servers can be safe, since two majorities can order any two values either way. Taking what a majority of *all*
servers have reached is repeatable when all answer, but cluster time also leans toward its anchors' wall clocks, and may pass that value. It never leans past the furthest.
So the start now uses the furthest wall clock, which deleted the median and the special case for disks from `init`. One broken clock could
then take the date with it for good, so a clock counts for an hour beyond the majority's at most.

## No host is a witness

An independent reading broke that version within the hour, three times, each with a step much larger than the freeze:

| scenario | why the doubt was cleared | disorder |
| --- | --- | --- |
| `frozen-site-with-unequal-steps` | A host that covers 100 ms passed for one that never stepped, beside a server's step of 400. | 97 ms, for good |
| `late-replies-after-a-larger-step` | Late replies hid the loss, and it was under half of the step. | 97 ms |
| `short-freeze-and-a-large-step` | A loss of 3 ms looks like a change of route on a round trip of 4. | 148 µs |

Every threshold was half of the step, which takes the loss for all or nothing. A flag in the hosts' requests and tighter thresholds would have mended
the first two. Nothing mends the third, since a witness only ever *bounds* a loss, by about a round trip. To be right, a server must cover that bound.

But covering the whole step, and then taking the best upper edge that others can prove, is just that. And it was there already: a covered server is a new oscillator,
which peers or a vote of hosts narrow. So hosts as witnesses were a second, unsound copy of the handback. We deleted them, and with them three ways of deciding when to cover. A server now
covers after 250 ms, always. `FreezeDoubt` went from 165 lines to 105. Of 51 scenario files with a step or a freeze, one changed: a site whose servers and hosts all step now starts its own scope at the
cluster's width plus D, as after their reboot. It also ended a stall, in which a liar in doubt never reached the hosts' vote that would catch it.

Clearing remains for the one case in which nobody could narrow anybody, when two sites step at once. It can't see a loss of under a round trip.
