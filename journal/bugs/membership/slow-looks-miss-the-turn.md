# `member wait-to-stop` could miss its turns

Two testers of the commands, models, each saw it once: for 40 s at a round trip of 400 ms, and for one round beside a cut. It was reproduced only in a unit test.

**Cause.** A turn lasts 1 s, and was sampled at a steady pace. Looks that take over 0.7 s can step over it, each round.

**Fix.** The last pause before a turn is chosen so that the next look falls into it.

**Cost.** None.

**Test.** `Stopping.SlowLooksMissNoTurn`.
