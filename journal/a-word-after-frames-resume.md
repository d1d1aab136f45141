# A word that comes after frames have resumed

## The problem

`recover --down-for` says that nobody else has steered for a time. After a lost majority it can come before the first frame, and then only lowers
the horizon of the lost frames. After a restart, frames resume within a second, with wide pins, and the operator comes a minute later. By then
the proof of [the credit](credit-for-a-gap.md) is gone: every span derives from new frames, and the lost pins have been merged into legacies
with others.

## Options

| option | why not |
| --- | --- |
| Hold frames back until a word comes | Unattended, spans would widen without end, and rebooted servers would give no time. |
| Each anchor keeps its span from before the first new pin | New and restarted anchors have none, and it needs a new kind of estimate in notes and reports. |
| A second timeline of only the resumed pins | It doubles the frame, which has 48 KiB. |
| Keep `lost_until` open while pins are wide | Each pin is then bound by its own last one, which forfeits unused slew. It changes every unattended recovery, and we found no clean test for when to close it. |
| Store the credited limit in the rows, and let others reach it by links | A far site's link costs 8 ms, which is more than an outage of 10 s leaves to spare. |
| **Add the credit to the proofs that the check has anyway** | Built. |

None but the last was built. It rests on one observation. The check allowed for *any* lost pins up to the end of the gap, and so also for one at the very
edge of what the real ones allow. So every limit that it has computed since, and every resumed pin, has had the whole credit to spare. An anchor's own last
pin, moved inward by the credit, is then a limit for the old pins. A frame needs only four times for that, and no span from before the gap.

The resumed pins have no such room, and must still bind. A row's own bound keeps them. Those of retired rows are in its legacy, mixed with old
ones, so a row keeps that part a second time. The 16 bytes cost 10 of the frame's 360 rows. Without a word the pins are as they were. A steerer of 0.4.0 drops both additions, which only
loses the chance of credit, so no feature level is needed.

## Wrong guesses

- **"Refuse if a host knows a later frame than the servers."** After a reboot one always does, since the disks are seconds behind. The test is whether that frame lies within the word's time.
- **"Hosts are heard before a word is taken."** Only while no frames come. A host that returned after they resumed could not object, and a word that counted from
  a cut, and not from the loss, put reads 5.8 ms out of order. Servers now pass on any request whose basis lies in the gap. Replies from the kernel see no basis, so this remains a guard and no proof.
- **"Add the credit to all three proofs for unknown pins."** The one that goes by the cluster's pins has had it already.
- **"Credit runs to the end of the gap."** That end is a second ahead of the first new pin. It runs to that pin's lower edge.
- **"A word can spend the gap."** Then `4s` for `4m` would lose the chance for good. The frame records how far credit has been taken, and a longer word gets the rest.

## Figures

In the simulator, with the word 5 s after the servers are back, the time from their return until all hosts are under 5 ms:

| outage | unattended | with the word |
| --- | --- | --- |
| all nine servers off for 2 minutes | 285 s | 5.4 s |
| slow disks, then all twelve off for 30 s | 80 s | 5.5 s |
| all twelve reboot, and two stay down | no frames | 6.9 s; over 55 s with a plain `recover` |
| a site is down, and the lone voter reboots | no frames | 6.8 s; 27 s with a plain `recover` |

In 1,500 seeds of the swarm, 60 drew a true word. None was refused, and none gave a wrong answer. Five timed out, in clusters whose limit of 4 or 8 ms had ended the era.
