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
| four counters in the head | Built. |

A later epoch always holds every saved change, so a register that is later and has fewer is a stray.
The stray's own changes would defeat that, so the head also says from which count it last went on by
the disks. The count must be of saved changes, not committed ones, or an honest power cut would look
like a stray.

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
both sides may leap from the same ceiling. It is random, so a repeat takes about one chance in a
million for each epoch that both use.

That was not enough, as seed 4,383 of the random stray test showed. A candidate stands one above the
highest epoch that anyone polled has promised, and the stray had answered the poll. So the others
landed on its very next epoch. A candidate that is led far beyond its register now leaps as well.

## Hosts

Hosts outlive the disks, so they are the only witnesses that a stray can reach. Their roster version
won't do as evidence: it may be of a change that was never committed, and a host would then shun a
sound cluster. Replies now carry the saved count, for 8 more bytes a packet. A host forgets it when its
span is no longer readable; otherwise a cluster that was restored whole could never serve it again.
