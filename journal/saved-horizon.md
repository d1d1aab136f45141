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
