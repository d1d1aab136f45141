# Frames and slow disks

## The problem

Frames live in memory. So that a power cut can lose them, a majority keeps a *saved horizon* on disk,
and no frame passes it. It is the floor under a new era's time, and the only proof that steering stopped
during an outage ([credit for a gap](credit-for-a-gap.md)).

It ran 5 s ahead and was renewed with 2 s left. A frame that got past it was saved before it committed,
behind the renewal that was already late. A new steerer knew of nothing on disk while any save was under
way, and saves of the roster counted too. The swarm had waived its limits after every fault of a disk, so
none of this showed until it [required frames](leeway.md).

## Options

1. **Go on past the horizon when saves fail.** Not safe. A disk that failed and one whose steerer
   stopped look alike after a reboot, and hosts that were cut off before the horizon can't tell either. A
   successor would narrow on the belief that nobody had steered, against hosts that hold later pins.
2. **Save it an hour ahead.** Then a power cut earns no credit. An outage of two minutes leaves 42 ms to
   work off at 150 ppm, and a new era may lead the wall clocks by that hour. Computed, not built.
3. **Carry the last saved value in the frame,** for a successor. The largest frame had 6 bytes to spare.
4. **Run as far ahead as the disks need.** Built.

A renewal adds one step when less than one is left. The step is 2.5 s, doubled up to 40 s while saves take
over a fifth of the double. Only one renewal is under way at a time, so a successor can read the step off
the newest frame, and knows that the horizon less one step is on disk.

Five servers and 20 hosts for 60 s in the simulator, with every fsync slow from 5 s on. A save takes two.

| fsync | frames before | after | widest host before, ms | after |
| --- | --- | --- | --- | --- |
| 0.3 s | 1,205 | 1,205 | 0.26 | 0.27 |
| 1 s | 577 | 1,205 | 1.07 | 0.25 |
| 2 s | 249 | 1,115 | 3.33 | 1.13 |
| 5 s | 164 | 857 | 8.04 | 5.98 |

Saves slower than 2.5 s still stall frames until their speed is known, for less than two saves. While a
majority's saves fail outright, frames stop after 2.5 to 5 s and hosts widen at the drift bound. They are
narrow again with the first frame.

## Wrong guesses

- We first timed a save by the clock. A partition would then pass for a slow disk, and make a power cut soon
  after dearer. Only time in which rounds conclude counts now.
- A frame that was saved exactly two steps ahead read as one step of twice the length. A power cut just after
  the founding then cost 10 s of drift instead of 5.
- A steerer that woke from a 15 s pause proposed a frame with a new horizon. It never committed, but the two
  rebooted servers saved it, and the whole pause counted as steered: 5.1 ms. After such a gap the
  steerer now commits the last frame again first.

## Later: a fixed step

Once no disk earned credit for a gap, the saved horizon was only the floor under an era, and running further ahead cost no width. The adaptive step
had never helped with the first slow save, nor with saves that fail: it learnt only from one that had ended.

| option | outcome |
| --- | --- |
| Add 40 s when less than 40 s is left | The simplest beside 0.4.0, whose longest step that is. But an era waits up to 59 s longer. And the disks' frame is up to 40 s old, which raises the scope offset by 6 ms for good after a reboot. Computed. |
| Save every 2.5 s, to a fixed distance ahead | A successor couldn't tell how much of that is on disk, and one of 0.4.0 would take too much for saved. Argued. |
| **Add 10 s when less than 45 s is left** | Built. An era waits up to 34 s longer. 10 s is one of 0.4.0's own steps, so its successor subtracts at least that. |

Below feature level 3 a successor allows for a renewal of 40 s. The widest host, in the simulator:

| story | adaptive, ms | fixed, ms |
| --- | --- | --- |
| half of twelve servers take 20 s to save, for 30 s; geography is 4 ms | 17.2 | 4.4 |
| every save fails, for 40 s | 13.6 | 0.65 |
| for 175 s, every save takes 2 s | 0.17 | 0.18 |
| 4 s | 1.12 | 0.18 |
| 10 s | 6.13 | 0.18 |
| 20 s | 13.1 | 12.4 |

The last row is where it is worse: the adaptive step stalled until it had learnt, and the fixed one stalls again and again once its reserve is spent.
`status` names such disks after 5 s. The repeat of the last frame after a pause went too, as it only protected credit.
