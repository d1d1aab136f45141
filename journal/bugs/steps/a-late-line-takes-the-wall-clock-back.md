# A late line takes the wall clock back

A reviewer, a model, found this by reading how [stamps are placed](../../the-kernels-line.md), whose author took it that nothing depended on the kernel's lines meeting.

The kernel reads its counter, works out the next line of the wall clock from that reading, and only then makes readers wait. Other cores use the old line meanwhile.
If that core is held up, as a virtual one can be, and the new line is slower, the wall clock goes back by the delay times the change of rate. No step shows.
A packet that arrives just afterwards has a stamp below the last sample, and was placed before that sample. In a model, 1 ms and a change of 10% dated it 0.1 ms early. We have not seen it on a real kernel.

**Rule: a stamp is placed in the newest gap between two samples whose lines could have given it.** Where lines meet, that is the same gap as before. It costs one comparison for each newer sample.

**What is left.** Where a line went unseen, the old bound applies, and that takes the wall clock to go back only by steps. So did 0.6.0, for every stamp.
Two samples can't show that the clock went back and then passed them again. The error is at most the size of that move: 0.1 µs for a delay of 1 ms and a change of 100 ppm.

**0.6.0 was checked,** since this release may add no assumption. Its `WallHistory::no_earlier` returns no more than the counter of the first sample whose wall clock is past the stamp, so it relies on the same thing.
We compiled that file from the release, and gave it samples at 0, 3 and 8 ms, with the wall clock going back by 100 µs just after the second. A packet that came 20 µs later was dated 84 µs early.
This release applies the same formula where a line went unseen, and is exact elsewhere. So the manual now states an old assumption, and the code needs it less often.

Test: `WallHistory.LinesThatDoNotMeetMakeNoStampTooGood`.
