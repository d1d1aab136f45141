# What a scope's disks can't show

## The problem

[A scope that lost its past](bugs/scopes/scopes-that-lose-their-past.md) could begin an era under a lower number, or below its old stamps. A second
reading of the rules then found eight more ways to lose order or a scope. Nearly all had one root: **something that a disk didn't show was taken not to have happened.**
The cluster had learnt that already, and the scopes had copied only some of its rules. The scenarios are in `tests/sim/faults/scopes/`.

| scenario | before | rule |
| --- | --- | --- |
| `site-takes-a-lower-era-number` | hosts refuse for good | A scope shares the cluster's number only if most voters have run since the date that it stands for. |
| `new-voters-cut-off-from-the-cluster` | stamps go back 3.8 s, and more after a longer life | After voters are given up, only the cluster's time dates an era. |
| `empty-disk-votes` | 586 s back | Voters that have restarted begin an era only if all answer, or on a word. It is above all that hosts show. |
| `ended-era-resumes` | the era goes back, and a host never syncs again | No frame that rests on spans alone is in an era below the floor's. |
| `ties-resume-ended-era` | 20 s back | Ties resume no era below one that a host shows. |
| `lead-over-other-wall-clocks` | 8.8 s back | Each voter saves its lead over its own wall clock. |
| `late-survivor` | 0.2 ms out of order, on a false word that a host in reach could refute | Servers listen for spans from before the gap for as long as a word could end the era. |
| `one-old-disk-steers-alone` | wrong spans | A stray gives a scope only if its own directory names the newest servers of that scope. |
| `steerer-dies-beginning-an-era` | by the fourth rule, the scope would stop | Voters that remember show that the new era never began. The old goes on under a higher number. |

## Options for the number

| option | verdict |
| --- | --- |
| Only let hosts forget a number | Our first guess. It ends the refusals, but the same lost disks let a scope take the cluster's number twice, for two different times. It stays as a last resort, for wall clocks that went back. |
| Never share the cluster's number | Agents of 0.4.0 would lose their site and region after every blackout. |
| Have the register grant the number once, like a birth | It can't know of an era that began in a cut. |
| **Go by how long the voters have run** | Chosen. After a blackout all have started before the cluster resumes, so the usual case still shares. A site that boots later gets its own number. |

## Options for the date

| option | verdict |
| --- | --- |
| The register raises the floor as it gives voters up | A `recover` does that while the cluster has no time, and a voter may learn the generation from a join, without the floor. |
| Every era needs the cluster's time until the present voters have had a frame | A site that is cut off just after the step to level 4 could never begin one. |
| **The generation says that voters were given up** | Chosen. It is on every disk that has the lists. |

## Wrong guesses

- The scenario for new voters first passed without the mend. Its old site had two servers, so the voter from outside was among the new ones, with the true floor.
- Hosts first remembered the servers of two versions of the roster. The second change elsewhere then cost a cut-off site its scope (`three-changes-in-a-cut`).
  A generation in each reply would need no memory, but replies are full.
- The judge first failed every number that fell. Two seeds of 1,300 had lost all disks and drawn wall clocks 69 and 76 s lower, which no rule can survive.

## Why the judge was blind

It ended a scope's excuse only on a *higher* era, so after a lower one every refusal stayed excused. It now also fails a host that refuses
beside narrow servers, whatever the excuse, and a wait beside three hosts that can read.

## What stays

- If the servers restart between the first frame after ties and the hosts' next sync, the old era is barred and the new has no span. The scope widens, and waits for an era beside hosts that can read.
  We took that window for one round trip, until seeds 41001665 and 41002120 hit it. The floor could name the era that its own continues, whose spans would then serve.
- Servers that were removed in a cut vote, but give no time, so `rival-servers-added-in-a-cut` goes on from the new servers' 11 ms. A server may have been removed because it lied, and two such would outvote nobody.
- `two-reboot-late-in-a-cut` narrows slowly from 2.6 ms. The two that rebooted were a majority, so the third can't show that nobody steered.
- A liar in a site of two that jumps during a change of voters bounds the lost frames by its own span. The scope then widens at 0.05 ms a second for as long as the jump.
