# Who can say that nobody steered

## The problem

[The credit for a gap](credit-for-a-gap.md) makes spans narrow at once, if no frame was made in the gap. Release 0.4.0 took that from notes,
from the saved horizon on the disks, and from a mark that told a `state` file from its copies. Each piece had been added for one case, and three
cases were still wrong, by 3.7 to 5.1 ms: originals that go on after copies ran, the same after a reboot, and snapshots. A fourth, with nine
servers and four snapshots, was wrong by 3 ms with every written assumption intact. In all of them the hosts that knew better were cut off.

## Options

| option | result |
| --- | --- |
| More evidence from disks: marks, positions that a disk came back with | Tried in 0.4.0. A volume's snapshot keeps every mark. |
| Wait longer for hosts | A cut-off host is as silent as none, for any wait. |
| No credit while any server is silent | Mends only the fourth case. |
| Only processes that kept running, if they meet every majority | Built. All four are right, and the marks and their bookkeeping are gone. |

It costs width after most servers restart. In the simulator, three sites whose servers are off for 2 minutes need 285 s to be under 5 ms,
where they needed about 1 s. A stop of over 12 minutes ends the era. [An operator's word](a-word-after-frames-resume.md) buys both back.

## What the first version missed

The first version put a flag in each vote: "this process has had a payload".

- **A steerer can go on with no election.** Pause it, move the others away and back, and wake it: they follow it by their notes, and it takes
  the credit. So a steerer now also needs proven followers, to commit and to count as confirmed. We thought of resigning after a long pause
  instead, but that would have put a timeout into the argument.
- **A delayed heartbeat is a payload too.** A process is now proven by an entry beyond its note that a majority has confirmed. No blocking set can
  be fooled so: its member with the newest note would have to be behind another of them. We considered a nonce for each process, which the steerer echoes.
  A steerer of 0.4.0 would never echo it, so each rolling upgrade would have cost width.
- **The first majority to answer need not be the proven one.** With two of four servers restarted, the candidate won by three votes before the fourth came, and
  admitted a loss that there wasn't. A test of exactly half found it. A candidate now waits, for one takeover at most, while missing votes could prove it.
- **The note also held the count toward a new era,** which is the same claim that nobody steered. It now starts at 0 in each process, and is taken over from a steerer.

## Beside 0.4.0

Its votes have no flag. But it keeps a watch from its start until it has had a payload, and sends that with each vote, so a vote without
one counts as proven. Counting none would have been sound too, but each handover of a rolling upgrade would have lost frames. Our votes tell a candidate of
0.4.0 that the disk is blank, so that it takes no credit from it.

## The tests' judge

The quorum's tests excused the loss of a saved payload whenever the product admitted it. Now the product always does, so that check could no longer
fail. The test's world therefore decides: only after it has replaced a disk, or an operator has forced an election.
