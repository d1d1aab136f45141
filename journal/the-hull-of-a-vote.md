# The hull of a vote

## The problem

Servers that have lost the time take it from their hosts. If most of a site's hosts have jumped alike, by less than other sites can show, the servers take the wrong time unless they [hear and cover a sound one](dissent-among-near-hosts.md).
A tester, a model, showed three ways on real programs in which [a sound host then gave its span up](bugs/handbacks/sound-hosts-give-up-their-spans.md), and read 4 to 10 ms out of order.

Each earlier fix had added a condition on when a challenged host keeps its old vote. The tester proposed one rule in their place: a host never gives up its span for voted time, and reads the hull of both.

## The runs

`bench/scenarios/dissent.py` draws five kinds of run with two sites, 16 to 60 ms apart. In half of them most hosts of one site jump, and in the others one or two. One sound host has no agent.
The judge trusts a jumped host again after three syncs, which would count its reads with the sound hosts'. For these tables we turned that off (`FOREVER` in [this patch](the-hull-of-a-vote.fixed-bound.patch)).

These are seeds 1 to 20 of each kind, so 100 runs in each half. We chose by them.

| rule | most jump: runs with sound hosts out of order | wrong reads of jumped hosts, both halves | few jump: runs that end past 5 ms | existing tests |
| --- | --- | --- | --- | --- |
| challenges alone, as in 0.7.0 | 43 | 49,402 | 21 | pass |
| the hull alone, with no challenges | 3 | 110,847 | 15 | not run |
| challenges, and the hull whatever the error | 3 | 55,817 | 42 | 3 scenarios fail |
| the same, and servers cover dissent although another site kept the time | 3 | 47,038 | 41 | not run |
| challenges, and the hull if it adds 20 ms at most | 4 | 53,700 | 38 | of the first 700 seeds, 64 have a jumped host, and 10 of those fail |
| **challenges, and the hull within the blind spot** | 4 | 53,873 | 41 | pass |

Then we played the first and the last on seeds 101 to 120.

| most jump, 20 runs each | runs with sound hosts out of order, before and after | their wrong reads |
| --- | --- | --- |
| all servers reboot | 0, 0 | 0, 0 |
| and the sound host is cut off until after the vote | 9, 1 | 2,886, 836 |
| all servers reboot twice | 6, 0 | 380, 0 |
| one site's servers reboot | 7, 0 | 501, 0 |
| their wall clocks step | 18, 1 | 1,152, 176 |
| all | 40, 2 | 4,919, 1,012 |

Where few jump, no sound host was out of order under either rule, and the runs that end past 5 ms rose from 28 to 45.

The jumped hosts' wrong reads rose from 56,936 to 62,730, so the sum of both kinds rose too. The rule only widens reads, and we think that the count was too low before:
the judge drops a jumped host's read once any sound host's lower edge has passed it, and the sound hosts had followed the jump. Most of the rise is in the runs with a step, whose jumps are all forward. We didn't confirm that.

## What we kept, and why

**The hull can't replace challenges.** A host that jumped, and that the servers' span covers, meets no contradiction. Only a challenge tells it to widen, and without one its wrong reads double.
Nor can every host read the hull with any voted span, since all would then widen after each reboot or step. So servers still choose whom to challenge.

**It does replace the conditions on a challenged host's vote.** That vote no longer ends when the challenger loses the time, and `Keeper::end_challenges` is gone. A challenge and a contradiction now leave the same thing, a *dissent*.
[This patch](the-hull-of-a-vote.challenges-alone.patch) brings the old rule back.

**The host knows by itself that a time may be voted.** Every server that gives it has a new oscillator since the span was last tested. A flag in each reply was proposed, but the reply is full, and the kernel answers most requests.

**Only servers know how large an error can hide.** We first tried a fixed bound in the agent, which needs no message. But one wild host in a reboot is common, and looks to itself just like the one sound host.
In the swarm it stayed up to 19 ms wide, beside other hosts that had plainly outvoted it. So a contradicted host asks for a directory, which has room, and which no kernel answers. That tells the *blind spot*:
the half-width that other sites allowed in the vote, plus that of the near hosts. With one site there is none, and most hosts decide as before.

**The hull narrows at the rate of slewing.** Holding the old span as it ages would end at twice the width. Ending the hull once the aged span reaches the news takes 3 s a millisecond, but another host's oscillator may drift the other way, and its span arrive later.
Every sound span that has only aged reaches as far from this counter's pace as the time may slew, so that is the edge that we hold. It takes 6.7 s a millisecond by default, and longer if the host's oscillator drifts against the servers' time.

**Reads hold the dissent only in a scope where news has missed it.** Our first form held it wherever the news was not inside it. A wild host in a far site then went from 16 to 28 ms in the cluster's scope, and failed `one-wild-host-puts-no-other-in-doubt`.

**Not chosen: covering dissent although another site kept the time.** It spares jumped hosts a sixth of their wrong reads, and mends no run for sound hosts. It widens a whole site for three wild hosts of twelve, which `three_wrong_hosts_of_twelve_stay_wrong` forbids.

## A jump that a covered step hides

A lone host that jumps as its servers' wall clocks step stays wrong [until the servers have waited for other sites](bugs/windows/silent-site-counts-as-a-freeze.md). The tester proposed that it hold both times at once.
We tried that by [challenging every host that is ahead with no wait](the-hull-of-a-vote.challenge-at-once.patch), which gives the same reads, and a window besides.

| | as it is | at once |
| --- | --- | --- |
| 24 jumps of 3 to 40 ms: how long the host is wrong | 1.4 to 2.8 s | 0.6 to 0.8 s |
| those that the judge fails | 5 | 0 |
| the 48 scenarios of steps and freezes: those that fail | 0 | 17 |

In all 17 a sound host's half-width leaps, to as much as 106 ms, which promise 2 forbids. So every true freeze of a site's servers would pay for a jump that coincides with a step. We left it open, as `step-hides-a-lone-hosts-jump`.

## What a tester then broke

Keeping the dissent as the host's vote let [outvoted hosts win the next vote](bugs/handbacks/outvoted-hosts-win-the-next-vote.md). So `Keeper::end_challenges` is back, for the vote alone, and a contradicted host hands back the hull. The tables above are from before that.

## What stays

- Hosts that jumped with the majority stay wrong. So do new hosts, remote readers, and far hosts whose spans are too wide to show the error: `far-hosts-follow-a-wrong-vote`. Sound hosts that read the hull are in order with those too.
- A blind spot that servers don't know counts as none: `vote_without_far_hosts_has_no_blind_spot` and `restart_of_servers_forgets_the_blind_spot`. A host can't tell that from servers that took no vote, or from one site's vote against one wild host.
  The hull with no limit failed three scenarios, in the first table. Servers would have to say "unbounded" after a vote that missed another site, and save the blind spot. That changes packets in runs with no jump, and we haven't built it.
- The dissent is not on the page, so an agent that restarts takes the servers' time.
- A host that did jump stays wide: `jumped-host-stays-wide-after-a-vote`.
