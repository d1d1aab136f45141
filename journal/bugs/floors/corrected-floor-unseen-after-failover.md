# A host that had changed sites missed a corrected floor

Found by a tester of the fixes to the time core, a model. It was at 7.6 ms 33 s after the correction, where the control
had 1.6.

**Cause.** The host lifted its doubt only when it adopted the disproved site's directory, and without the floor
that site lost every race.

**Rule: any directory of that site counts, if its roster is no older than the disproof's.** A host with no site of its own asks other sites
every 64 rounds. This matters more now that [a disproof doesn't lapse](disproved-floor-is-used-again.md).

Test: `corrected_floor_unseen_after_failover`.
