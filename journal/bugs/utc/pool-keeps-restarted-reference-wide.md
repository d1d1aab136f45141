# With a pool, a restart of chronyd left a reference wide

Found by a tester of the fixes to UTC, a model. chronyd had pulses and a `pool`. After a pause of the machine, restarting chronyd no longer ended the doubt of pulses. No read was wrong.
Nor did a jump that chronyd noticed end it, for a receiver beside two pools, or one whose wall clock was an hour off.

**Cause.** [The check of chronyd's first update](first-update-is-believed-unchecked.md) needed the selected source to have been seen with no sample. A pool has 16 entries, so the server asks for each only every 0.9 s,
and the first sample comes sooner. It also needed the offset to change, and a reply's offset of an hour has too few digits for that.

**Fix.** That need was there for the rounded copy that a reload shows. Now a change within that rounding doesn't count instead, unless the source was seen empty. At the first update the server goes straight to the selected source's entry.
For an offset of over half a second, a fall of the age or a change of the error counts too, until that update.

**Not taken.** Counting any fall of the age. Pulses lie at the edge of a second, so the update or a reload could tip a stored one into the next, and it would pass for new.

**Left.** A source whose samples are all alike to the nanosecond keeps the doubt, or alike to seven digits if it was not seen empty. So may one that polls faster than the server goes through chronyd's list.
The case `noiseless_samples_keep_reference_wide` shows the first, and is expected to fail.

**Tests.** The cases `pool_keeps_restarted_reference_wide`, `pools_keep_paused_reference_wide` and `equal_samples_keep_paused_reference_wide`, and `FirstUpdate.*`.
