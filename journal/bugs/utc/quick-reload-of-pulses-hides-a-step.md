# A quick restart with `-r` let stored pulses hide a step

Found by a tester of the fixes to UTC, a model. After a step of a second, chronyd found no majority. It was restarted with `-r` in under a second, and selected its stored pulses. Reads missed UTC by
that second. 0.3.0 refused.

**Cause.** [The fix for reloaded pulses](reloaded-pulses-hide-a-step.md) asks that chronyd was unsynchronized while a source had samples. The old chronyd was, and the server missed the restart.

**Fix.** The server must see a source go from no samples to some while chronyd is unsynchronized, as after its start or a jump that it noticed. Losing a majority doesn't do that.

**Cost.** A server that starts after all of chronyd's sources have their first sample no longer sees that restart.

**Left.** [A pool that replaces a server](pool-and-quick-reload-hide-a-step.md) while there is no majority looked the same.

**Test.** The case `quick_reload_of_pulses_hides_a_step`.
