# A jump of the merger's clocks shut out sound writers

Found by the tester who replayed other projects' bug reports, a model. After a jump of 60 s, it refused all events for
58 s.

**Cause.** It refused whatever lay below its frontier, which rose with its own clock even while the stream was empty.

**Fix.** An event is late only if a higher one has been released.

**Cost.** None.

**Test.** `tests/cases/library/mergers_jump_shuts_out_sound_writers.py`, and
`MergerRules.OnlyWhatWasReleasedMakesAnEventLate`.
