# Whole floors: what bounds a scope's old stamps

## The problem

A site may run on in a cut while the cluster begins an era below its time. If it then loses power, only its voters' disks show how far it came.
In 0.7.0 any quorum's floors were believed. Testers set stamps back by 26 to 113 s on real processes, with no backup restored. 34,000 seeds of the swarm had not, because it never lost a disk in such a cut.

Two pairs of runs look the same to the servers, so two costs can't be avoided.

- A site with empty disks was off with everyone else. Or it ran on, and the wall clocks came back slow by as much.
- A site was off for a month. Or it gained 22 minutes in a cut, and returns on old disks.

## What stands in for a lost floor

| option | verdict |
| --- | --- |
| The date, unless something disproves it | It needs no operator. But wall clocks only 20 s slow lost 8 s of order in two drawn runs, and nothing disproves so little. |
| The cluster's or the hosts' records | The cluster hears nothing in a cut, and hosts' files are lost with the site. |
| An era waits for every scope | One lost site would stop cluster time. |
| Whole floors alone | No wait after a long absence, but old disks set a site back by 5 s. The assumption that it led by under 1.5 s would stay, which no operator can check. |
| **Whole floors and the date, or else a named time** | Chosen. |

## How a floor becomes whole

The trial made a floor whole only by a claim, and voided all floors at every change of voters. That asked for a word in four ordinary runs.

| run | option | verdict |
| --- | --- | --- |
| A region is made during the wait for an era | The table marks an entry as newer than the last frame | The frame that first pins it may be lost, so the mark would need a save before each birth. |
| | A mark on a disk that began empty | It must be written with the first save of the quorum's state, and 0.7.0 would drop it. |
| | **A disk that has seen a table without its vote is older than that vote** | Chosen. It needs nothing stored, and a crash errs toward unknown. It also covers the files from `init`. It doesn't cover [servers that are added before they first start](bugs/scopes/new-site-asks-for-a-time.md). |
| The disks are of 0.7.0 | **A record that doesn't say is whole if it has a floor** | It keeps the old risk for a disk that was emptied under 0.7.0, until the scope's next frame. A region that had no frame under 0.7.0 [still asks](bugs/scopes/new-site-asks-for-a-time.md#what-stays-open). |
| A steerer of 0.7.0 begins the era, and records no date | The voters keep the date | Their records of 0.7.0 lack it too. |
| | **The gain counts from the floor** | Chosen. It assumes only that a backup wasn't taken in a long cut, and only until the upgrade ends. |
| `recover` gives up a site's outsider | Void nothing, if the rest are a quorum | Unsafe. Of five servers and an outsider, two and the outsider can commit a frame that three of the five miss. |
| | Strike it, and keep the list as it was in a new field | Built, and taken out: 0.7.0 [refuses a table with a new field](bugs/upgrades/new-field-in-the-table-stops-frames.md). |
| | **Strike nobody off a list that keeps its quorum** | Chosen. The change then ends as after an ordinary removal. |

A change of voters now voids floors only if it ends without a quorum of whole ones.

## What checks it

`spec/floors.pml` holds in up to 3.5 million states, and finds seven planted faults. Two changes together with a lost disk didn't finish in 100 s, and were left out.

One function, `footing_of`, now names what a round builds on. It was split off first, and left the simulator's digests of 209 runs as they were.

`tests/sim/lost_floors_test.cc` draws lost disks around such an era. With every floor taken for whole, four of its eight seeds go back by 78 s.
Its first version healed the cut before the era began, so the site's right wall clocks dated that, and the planted bug passed.
