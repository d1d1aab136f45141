# Strays

## The problem

A cluster grows from one server. That server's disk is restored from the early days, and it reboots
while cut off. All of its roster answers, so it goes on by the disks, in an epoch above its ceiling of
101. The others are in epoch 2. When the link healed, they took its register for the newer one, found
themselves on no roster, and lost every acknowledged change. We had written this down as a limit,
since the stray can't tell. But the others can.

## Telling the two histories apart

| option | outcome |
| --- | --- |
| compare roster versions | A version is the count of changes plus the epoch, so one change on the stray puts it ahead. |
| leap the epoch at each change of members | Position alone would then decide, but every change would cost a takeover. Not built. |
| keep a log of ancestors in the charter | Exact, but a heartbeat couldn't be judged before a fetch. Not built. |
| four counters in the head | Built first. They held the count from which the register last went on by the disks, so a stray that made a change and rebooted again covered its tracks. Spin finds that loss in 1.3 million states. |
| the last three branches in the head | Built. The same search holds. |

Histories part only where one is resumed, by the disks or by `recover`. So a change is named by its count
and the last resumption before it, and a few such branches give the exact ancestry. Three is what fits:
a ballot with the largest frame then has all 1,232 bytes. The count must be of saved changes, not
committed ones, or an honest power cut would look like a stray.

When each side has something acknowledged, one must lose it. We considered refusing to merge. That
leaves two timescales running, or none, until an operator comes, and order matters more than a roster
that can be typed again. So the later `recover` wins, else the unbroken history, and the loser raises an
alarm.

The stray then becomes an empty disk with a new incarnation, which the protocol already knew how to
admit. The others need no election.

## What we nearly missed

- A canvass names the last epoch that was resigned, and a voter ignores all epochs up to it. One
  canvass from a stray would have deafened it to the real steerer for good.
- A stray on the founding record can be behind the others, not ahead. It stayed in office and refused
  the only other server's poll. A test found it. Now any steerer yields to a canvass from further on.
- A stray that waits long enough begins an era, and servers and hosts go to the highest era that they
  see. So it drops its time with its register, and its hosts may go back an era.

## Epochs

The stray used epoch 102, which the others reach after 100 takeovers. A fixed leap is no cure, since
both sides may leap from the same ceiling.

| option | outcome |
| --- | --- |
| one to two million, at random | Built first. One chance in a million of a repeat. Worse, a disk that came back twice gave a lower epoch the second time in half the cases, so the later of two `recover`s could lose. The founding didn't leap, and used epoch 1 again. |
| tell a founding from a restored founding record | Not possible: the disk is the same, and neither has a note. |
| a wide random leap alone | No repeats, but no order either. |
| the wall clock in microseconds, above what the hosts report | Built, with a leap of up to 2^36 where the clock is plainly wrong. The price is epochs of 16 digits. |

The clock only chooses among epochs that are all above the disks' ceilings, so it takes an old disk and a
wrong clock together to do harm. The range can't be much wider, since JSON holds integers only to 2^53.

A leap in recoveries was not enough, as seed 4,383 of the random stray test showed. A candidate stands one above the
highest epoch that anyone polled has promised, and the stray had answered the poll. So the others
landed on its very next epoch. A candidate that is led far beyond its register now leaps as well.

## Hosts

Hosts outlive the disks, so they are the only witnesses that a stray can reach. Their roster version
won't do as evidence: it may be of a change that was never committed, and a host would then shun a
sound cluster. Replies carry the saved count.

At first a host only shunned a stray, which steered on, and after 17 minutes began an era. Now requests
carry the count and the epoch back, and one host stops the stray before its first frame. A stray has no
time but what hosts hand it, so it always hears from them first. Servers listen to this only until that
frame. Otherwise any holder of a host's key could stop a working cluster.

A founder that hears nobody is most likely on a machine whose network isn't up. An election is of no use
to anyone then, so it waits for a host or an administrator. We first took any packet as proof of a
network, but founders that were cut off together proved it to each other. Listening for 250 ms was too
short as well: servers with no majority canvass only every 200 ms, with longer gaps between attempts. From
the restart of all servers to the first frame, in the simulator, median and worst of nine seeds:

| servers | before | with the wait for a host, and 500 ms |
| --- | --- | --- |
| 1 | 1,090 and 1,222 ms | 1,068 and 1,222 ms |
| 3 | 1,010 and 1,126 ms | 1,043 and 1,128 ms |
| 12 | 1,126 and 1,375 ms | 1,112 and 1,422 ms |

The handbacks take that long anyway.

## What can't be closed

- **A stray among hosts that never heard of the change.** Take a run in which the change was never made,
  the founders reboot on their newest disks, and all else is down. Founders and hosts hold and receive the
  same in both runs. That one must go on, or a small cluster would never survive a reboot.
- **Changes acknowledged on both sides.** By the same argument the stray must accept a change, and a half
  that was told to recover must too. Two rosters can't both stand.
- **The order of two starts from one disk.** If the clock went back and no witness is left, the second
  start sees nothing that the first didn't. Only chance can tell them apart, and it gives no order.

Two limits come from the records' size. A register names [about a thousand branches](bugs/membership/register-names-three-branches.md), so a
stray that has made changes after each of that many recoveries of its own may win, though not in silence. And in the last case above, each epoch
repeats with a chance of 2^-36; or up to 10^-5, if the clock gave the same plausible date both times, to a tenth of a second.

## The record from `init`

It is the one old disk that needs no host to get the time: it begins an era. We first waited 250 ms for hosts
that knew better, but hosts without replies back off, and the audit saw the first arrive after 1.7 s.

| option | outcome |
| --- | --- |
| always wait 3 s | Every local cluster and test would start that much later. Not built. |
| wait only if the record is over 3 s old by the wall clock | Built. A wrong wall clock loses only this defence. |
| delay the era, but elect at once | Failed: `status` showed the old roster, under an epoch above the next real one. |

These waits have since given way to [an operator's word](an-operators-word.md). A restarted host also asked one seed a round, which took 5 s for nine, and a founder began an era in 8 of 28
tries. It now gets through all its seeds in four rounds.
