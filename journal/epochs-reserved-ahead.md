# A takeover waits for no disk

## The problem

In Raft a vote is synced before it is sent. Spans widen for as long as nobody steers, so a takeover
that waits for a majority's fsync is as slow as their disks, and a disk can take seconds.

## What a synced vote is for

Two things: a restarted server must not vote twice, and a cluster that lost power must not use an
epoch again. The first is already covered here. A process that restarts has its note, and a machine
that reboots is a new incarnation whose vote doesn't count. The second needs only an upper bound on
the epochs used.

## Options

1. **Sync each vote.**
2. **Sync nothing, and jump by a large number after a power cut.** Two power cuts in a row would pick
   the same number, unless the jump is synced, which is option 3 with worse bookkeeping.
3. **Sync a ceiling 100 epochs ahead,** renew it in the background when 50 are left, and vote only
   under it. A recovery starts above every ceiling. Built.

From the steerer's death to the next committed payload, 12 simulated servers, 16 ms round trips,
median and worst of 50 seeds. Option 1 is the same code with `kEpochReserve = 0`.

| fsync | sync each vote | ceiling |
| --- | --- | --- |
| 2 ms | 298, 327 ms | 296, 326 ms |
| 2 s | 2,297, 2,325 ms | 296, 326 ms |

On good disks it gains nothing worth having. It is for the bad day. The cost is that epochs jump by
about 100 after a recovery, and [further](strays.md#epochs) by the disks.

## The same idea for other writes

The first plan had a server acknowledge a new membership only once it was on disk, since the note
doesn't hold the roster. Every admission would then have stopped frames for one fsync. Now the note
carries the membership until the disk does, and an acknowledgement gives two positions, held and
saved. Frames commit on the first; an administrator's answer waits for the second.

A successor must start an unfinished save again under its own epoch. Otherwise a majority's copies
carry the old epoch, and after a power cut a rival value on a single disk outranks them. The Spin
model shows this with `-DSAVE_NOT_RESTARTED` (3 servers, 3 campaigns, 2 reboots), which is too large a
search for `spec/check`. Without the fault, that search had found nothing when we stopped it after 400 s.
