# The swarm of 0.7.0

The aims were no wrong answer in 30,000 fresh seeds, and one seed in 1,000 failing otherwise. Each row has seeds of its own, so small differences are chance.

| commit | seeds | wrong answers | other failures |
| --- | --- | --- | --- |
| 46b849f7 | 3,000 from 65000001 | 6, all of growth | 37, or 1 in 81 |
| 4d2c3393, with [hosts' leaps mended](bugs/scopes/seeds-from-63000001.md) | 4,000 from 69000001 | 0 | 47, or 1 in 85 |
| ededfede, with [the wide seeds' mends](sorting-the-wide-seeds.md) and one new excuse | 10,000 from 74000001 | 0 | 72, or 1 in 139 |

So the second aim is missed. Of the 72, 45 are too wide and 23 refuse reads, 18 of those first in a region. Four end with no time.
We shrank three of those four. Each is a cluster of one site that has lost its time, by a step of its servers' wall clocks or by a stop beyond a low refusal limit, and each fails on 46b849f7 too.
We shrank 32 refusing seeds of earlier commits. Of those that [a mend](bugs/scopes/a-gap-forgot-an-operators-word.md) left, most redraw regions around a cut or a restart, and wait out their leases for longer than the judge expects.

## What the swarm did not find

Its last 14,000 seeds had no wrong answer. Yet in the same hours, [readers of the code](breaking-0.7.0.md) found these, each with a generator aimed at one moment:

| wrong answer | what it takes |
| --- | --- |
| [A dissent lost in the vote on leases](bugs/scopes/later-vote-narrows-a-contested-lease.md) | most of a site's hosts jump alike while it has leases and its servers reboot |
| [A birth that hid a step](bugs/scopes/birth-after-a-carry-hides-a-step.md), and [a closed time that returned](bugs/scopes/closed-time-returns.md) | a second fault in the fraction of a second between a new era and a scope's birth |
| A remote read of an ended era | remote reads, which the swarm doesn't draw, in a cut-off site of four servers |

So clean seeds say little about those paths. Carrying a scope into a new era is still argued and not proved, and is where we would look first.

## A false alarm that is left

The check of delayed time moves a server's leased span 140 ms on, past its expiry, where no read can give it. It failed one of 96 aimed runs, in which a region resumed 0.12 s after its lease ended. No seed of the swarm has shown it.

## A quicker swarm

Its profile is flat, with no function over 3.2%. On the same seeds and a busy machine, mimalloc saved 5% of the processor time, and a build with link-time and profile-guided optimization 22% more. Together they play about 850 seeds a minute on 32 cores. Neither is part of the build.
The first profile made it slower. It was gathered from `swarm` itself, and probably missed the simulations. One from `sim` on forty scenario files works.
