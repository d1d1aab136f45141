# With `local`, pulses hid a step that chronyd noticed

Found by a tester of the fixes to UTC, a model. With `local stratum 10` and a pulse per second, a step of 15 s made UTC wrong by as much, with every reference `good`. 0.3.0 refused.

**Cause.** [The fix for a mended receiver](mended-receiver-stays-wide-for-hours.md) took any first update of chronyd for one by a source that gives the whole time. With `local`,
chronyd counts as synchronized on its own clock, and takes pulses at once. That fix knew it, and wrongly took it for a rare fault of the source.

**Fix.** A first update ends the doubt only if chronyd's reply before it said "unsynchronized", which one with `local` doesn't.

**Cost.** With `local`, a mended receiver or a suspend still leaves the reference wide for four hours.

**Left.** `chronyd -r` [made its first update from the stored samples of a pulse](reloaded-pulses-hide-a-step.md).

**Tests.** The case `local_pulses_hide_a_noticed_step`, and `Measurements.NorDoesAChronydThatStartsOnItsOwnClock`.
