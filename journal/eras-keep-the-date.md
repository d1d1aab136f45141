# Eras keep the date

## The problem

A power cut of 10 s left stamps 1,111 s ahead of the date, unasked. Steering takes back 13 s a day, so that lasted three
months, and the NTP feed would have moved every system clock along. The lead was deliberate. No server can tell its disk
from a restored one, which may have missed an era that `--no-host-survived` began ahead of the date. So every era led by
as much as such a one could. Each repair of that rule had added a term to it ([the wait for an era](the-wait-for-an-era.md)).

## The rule

The lead guards only against a missed era that led. So let none lead.

- The **bound** is above every read that the known frames allow. It trusts no wall clock.
- The **date** is the furthest wall clock, plus any lead that the disks know of.

An era begins at the later of the two, and waits until the date has passed the bound. The counters end that wait too,
since a wall clock in 1970 never passes anything. Waiting replaces a lead, second for second.

In the simulator, with default settings. Each cell has the time to recover, and then the lead.

| story | 0.4.0 | now |
| --- | --- | --- |
| every machine is off for 10 s | 1,022 s, +1,111 s | 1,041 s, −0.4 ms |
| for 20 minutes, and `--no-host-survived` | 3.2 s, +1,112 s | 4.3 s, −0.4 ms |
| a backup misses two eras (spans last 20 s) | 22 s, +111 s | 66 s, −0.4 ms |

The first row's 19 s are the price of [a longer saved horizon](saved-horizon.md), and can be up to 34. The second row's
1 s lets the date pass the last read without leading it.

## What it costs

**The lead was also a margin for slow wall clocks beside restored disks, and that is gone.** The assumption always said
that they have not gone back, but they could be 1,131 s slow unpunished. Now the wait forgives 20 s, or 307 s if only hosts
are cut off. We restored a backup of 20 minutes beside a cut-off host:

| wall clocks slow by | reads out of order, 0.4.0 | now |
| --- | --- | --- |
| 250 s | 0 | 0 |
| 400 s | 0 | 2,801 |

After a word, the margin is only the time since the last read. We accept that: it takes the loss of every host's time,
a restore and a wrong wall clock together, whereas the lead came with every power cut.

`--no-host-survived` alone is no longer quick after a short outage. If it could lead, every restore would be unsafe again.

## Beside 0.4.0

A server of 0.4.0 can still begin an era that leads, so the rule needs feature level 3. Servers know the level only from
their disks. So "the cluster is below level 3" and "these are old disks" are one state, with two options:

| below level 3 | outcome |
| --- | --- |
| Lead, as 0.4.0 does. | Rejected. Restore a backup of level 2, and then one of level 3: the second era begins 1,111 s below the first. |
| **Wait 1,111 s longer, and lead nothing.** | Built. Until the level is raised, a power cut takes 36 minutes without a word. |

The level rises only while frames come. Otherwise an operator who restored an old backup, and did what `status` suggests,
would have cancelled that wait.

## One decision

Whether to wait, go on or begin was decided in four files, and only whole simulations could test it. Every server also worked out a countdown
of its own, from its own wall clock. Now `decide` is a pure function with a table of tests. The steerer's heartbeats carry its countdown, and
`status` prints its remedy: the weakest word that would begin an era at once. That went on counting down while a host showed another
steerer, though no era could have begun, and now says so.

## Wrong guesses

- **Spans belong in the bound.** The first trial took the horizon that lost frames are allowed for. Once no disk earned credit, that was the
  *present* upper edge of any server's span, readable or not. An era after a long stop of the processes would have led by 1,000 s again. Only
  horizons count now, which nodes copy and no clock can falsify.
- **The carried time is at most three refusal limits too high.** It was refreshed from spans of any width, and an unreadable one widens by
  30 s a day. Those are no longer recorded.
- **A longer step only delays saves.** The disks are now written every 10 s, and a step of the wall clock in between made
  `--trust-wall-clocks` false or refused. A step is now saved at once.
- **`--trust-wall-clocks` can keep its terms.** It was refused where `admin.toml.seen` can't be written, as in every pod, and the quick word without
  it was gone. At level 3 a missed era does no harm, so the guard applies only below.
- **The files from `init` need no such trust,** as they know no frame for the date to pass. But the swarm replayed a host's request, which showed one.
  The word is now taken on them too.
- **`cluster up` can fall back on the plain word** if the wall clock has gone back. That would wait 18 minutes. It has a word of its own, which also
  vouches that no backup will be restored, and which `recover` doesn't offer.
- **The first row that fits decides.** The 3 s in which hosts of a later era may reach all servers came first, and so hid the countdown from `status`.
  The swarm found reads refused with no wait named. That row now only holds back a frame.
