# An old measurement passed for a new one

A model noted this from the code, and another ran it. The wall clock stepped back by 4 s before the server's first start, and chronyd was then restarted at once with `-r`. Reads missed UTC by 3.9 s.

**Cause.** A measurement counts if the server saw it come, and any change of its offset or its error passed for that. But chronyd stores seven digits, so a reload changes both. By chronyd's source, it also adds to the error
of its samples whenever a slew changes. After a step back, the age didn't give the old one away.

**Fix.** chronyd's first update counts as a gap in the watch. A larger error alone makes a measurement new only if chronyd has updated since.

**Cost.** A restart of chronyd in under half a second now costs the polls that a longer one does.

**Tests.** The case `reloaded_measurement_passes_for_new`, `Measurements.NorBecauseChronydReloadsItRounded` and `Measurements.AnOldOneIsNotNewBecauseASlewAddsToItsError`. The slew was not run on a real chronyd,
which makes none with `-x`.
