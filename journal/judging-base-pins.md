# Judging scopes with base pins

With [base pins](building-base-pins.md) the simulator's judge goes by each scope's own voters. A reviewer, a model, checked its new excuses against "What it costs" in `spec/leases.md`.

## What was too loose

| fault | the judge allowed | it now allows |
| --- | --- | --- |
| a voter restarts, and a quorum runs on | the drift and the offset | nothing |
| most voters restart | the same | the drift |
| a site's servers lose their clocks, and no host does | the drift and the offset | the drift |
| a power cut is the run's first fault, and the region runs on | the drift over the outage, half a round trip and the offset | four of the region's widths and 1 ms, however long it lasts |
| the same, and only the cluster runs on | the same | four of the cluster's widths and 1 ms |

It was too strict in one place. A scope that has lost its spans, after other faults or across a gap, resumes from a span of the cluster that came over a link. That is the cluster's width and half a round trip, and the judge had only the second.

After earlier faults the judge can't tell how long a tether is, so it allows the padding there. It asks for a fall of 0.05 ms a second, as promised. The files `power-cut-*.toml` hold the narrower limits.

## Scenarios that were suspected of passing by the excuses

Each was played with one steerer for all scopes, and with base pins.

| scenario | finding |
| --- | --- |
| `cut-heals-as-one-of-two-dies` | It passed only by the excuse, at 10 ms where it had 0.8. It is [open](bugs/scopes/restart-beside-a-cut-leaves-a-scope-wide.md) now. |
| `host-jumps-while-it-hears-one-server`, `wild-clock-among-two`, `server-returns-beside-one-peer` | No read needs an excess. After most of a site's servers restart, its scope is up to 1 ms wider than it was, which is the drift. |
| `host-loses-its-cut-off-scope` | A region moves away from a site that is cut off, and its new sites refuse for 4 s. The old voters may still steer it, so that wait is needed. |
| `liar-in-a-pair-keeps-its-site-wide` | The defect is there, at six of eight seeds. With a smaller jump, no drift or loss, and the steerer in the other site, it shows at all of 31. |

## Wrong guesses

- We first excused a restart beside any cut, since a voter that was cut off knows no more than one that restarted. But that is a listed defect, and an excuse would have hidden it.
- We first gave the offset only where the roster changed or a site had too few hosts. Seed 158 showed a third cause: a host jumps while all servers reboot, and the vote covers both sides.

## The swarm's outages

Default clusters never got the long cuts that level 4 got. Runs with no long fault of a site now end with an outage, from dice of its own, so that all earlier draws stay.
A quarter are those long cuts. Up to half are power cuts of a site or a region, on kept, old or empty disks, often late in a cut and with hosts that survive unheard. The rest are flapping cuts.
