# Deleted names made scopes wait for a minute or more

Two models found three forms on real processes.

**How it showed.** A region that was made again waited 0.5 ms for each second of its absence. After 66 other names it waited 64 s. With 100 deleted regions, every site waited 69 s after `recover`.

**Cause.** A deleted name kept its time of being near for the whole era, and lost it once the list had 64 names. An era's first frame listed no name at all if there were over 96.

**Fix.** A name that is not in the table of scopes is near now, and one time serves for all names that aren't listed. A full list leaves out deleted names only. The waits are now 13.7, 11.6 and 16 s.

**Cost.** Nine bytes in each frame, and as many for each deleted name that is listed.

**Tests.** `Permitting.AfterAGapAName*`, `Permitting.DeletedNames*` and `tests/sim/faults/scopes/region-is-made-again-much-later.toml`.
