# Segments said "unknown" beside a far system clock, and nothing said why

Found by a tester of the feeds, a model. With a steady system clock 1 s behind cluster time, ClockBound's segments stayed "unknown", while
`health` passed and the log was silent. 0.3.0 did so too.

**Cause.** Their readers center the interval on the system clock, so it is as wide as that distance, and no interval past `refuse_ms` is given. That is meant: a commit would
wait twice as long. But neither the manual nor the log said so.

**Fix.** The agent logs it, with the remedies, and the manual lists it. The tester's script wanted a bound; the case wants the refusal and the line.

**Test.** The case `segments_unknown_beside_wrong_wall_clock`.
