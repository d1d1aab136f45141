# Steering a narrow scope briskly

**The problem.** In one site, a takeover of 250 ms and a dead anchor's hold of 500 ms were a third of the headline.

Simulated median / headline in µs, in the small site of [the overview](a-sites-width.md). The first rows change the whole cluster's settings, and have three seeds.

| | median | headline | control packets a second |
| --- | --- | --- | --- |
| defaults | 59 to 60 | 128 to 132 | 1,070 |
| `takeover_ms = 100` | 57 to 58 | 96 to 98 | 1,510 |
| `frame_ms = 25` | 54 | 120 | 2,120 |
| that, and `takeover_ms = 60` | 51 to 53 | 78 to 89 | 2,720 |
| 10 and 30 | 49 to 50 | 68 to 71 | 6,780 |
| brisk at the usual frames, with trails ([the patch](a-brisk-scope.usual-frames.patch)) | 52 to 55 | 89 to 96 | 1,070 |
| **brisk at twice the frames, with trails** | 49 to 52 | 81 to 83, and once 107 | 1,335 |

It is a real trade-off. `harrowgate-scopes.toml`, at a hundredth, sends 18,400 control packets a second in place of 16,600, and its slower LANs gain only 2 µs of 89 at the median.
300 seeds of the swarm at level 4 took 552 CPU s in place of 464, and the same five failed. We chose the width: 450 packets a second are little beside a site's 50,000 requests.

## No false takeovers

A term holds the wait for an era and an operator's word, so a needless end can cost minutes. Those arise only without frames or with wide pins, and so only a scope with fresh, narrow pins is brisk.
That also leaves out every WAN.

We first meant each voter to time the claims. But voters would then run out of patience at different times, and refuse the first to try. So the steerer times its own timers and its voters' answers, and tells all the same figure.

There was no takeover in 300 simulated seconds each of 2% loss, 10% loss, and two stalls a second among seven servers, with means of 5 and 20 ms. A first stall of over 50 ms on a quiet machine
does cause one, and the successor then learns from it.

## What we got wrong

We argued that a hold which shrinks gradually keeps the horizon less the hold at the frame's time. That is so for the frame's own hold. A voter's lead, added at the same time, took off the floor's longest hold,
and so dated an era 0.4 s too early. `tests/sim/faults/scopes/lead-of-a-brisk-scope.toml` has that.
