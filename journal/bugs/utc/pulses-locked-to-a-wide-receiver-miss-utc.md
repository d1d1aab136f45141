# Pulses that are locked to a wide receiver missed UTC

Found by the tester of the fixes to PostgreSQL and UTC, a model. With `rate 10` and a `lock` on a serial receiver that was 0.1 s late, within its declared 0.2 s, UTC was 0.1 s off.

**Cause.** A watched start of chronyd counted as proof of the whole time, since chronyd takes no pulse while it is unsynchronized. It does take locked ones, and numbers each by the other clock.

**Fix.** chronyd doesn't say which clocks are locked, so any other that it lists may be. `Locks` bounds the slip by twice the widest one's error, if that is over half a period. An NTP source or the cluster's UTC may bound it better.

**Considered, and not built.** Refusing the start's proof where two clocks are listed. That misses pulses which are selected later, and a lock that shows its first sample after the start.

**Cost.** With no `pulse_rate`, a serial receiver beside pulses makes the reference as wide as its best NTP source, or too wide to use. A listed clock with no sample keeps the reference `unsynchronized` for two of its polls after a start, unless an NTP source bears it out. No read's path changes.

**Holes in the first fix,** found by its tester, a model. A lock that got its first fix after counting as dead gave wrong UTC for good, since the cluster's UTC then bore it out. So the wait for a sample begins again whenever chronyd selects another source (`late_lock_misnumbers_pulses_for_good`).
And the slip padded only chronyd's time, so a step uncovered it. It now pads the measurements too (`step_uncovers_locked_pulses`).

**Tests.** The case of this name, which was open, and `LockedPulses.*`.

**The audit failed with the fix.** Its stand-in for chronyd followed a source that it didn't list, in a list with no end. A server can't tell that such a source is no locked pulse, and waited. The stand-in now gives its source one id in both replies, as chronyd does.
