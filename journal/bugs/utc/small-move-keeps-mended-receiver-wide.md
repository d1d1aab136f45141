# A small move while chronyd starts keeps a mended receiver wide

Found by a tester of the fixes to UTC, a model. A receiver was mended and chronyd restarted, and the wall clock moved by 2 ms before chronyd's first update. The reference was still `clock_moved` 30 s later,
and by the code stays so for four hours. No read is wrong.

**Cause.** It is the cost of [the fix for a step before that update](step-before-first-update-misnumbers-pulses.md), which stays, as that bug made UTC wrong.

**Fix.** [The first update is now checked against a measurement](first-update-is-believed-unchecked.md). A move counts only until the source has measured twice since.

**Left.** A move after that may have spoiled the newest measurement, as with `xleave`, so it keeps the doubt. Even 2 ms misnumbers fast pulses. Another restart of chronyd ends it.

**Tests.** The case `small_move_keeps_mended_receiver_wide`, and `FirstUpdate.SoIsOneAfterAMoveThatTwoMeasurementsHaveFollowed`.
