# Segments said "unknown" beside a far system clock, and nothing said why

Found by a tester of the feeds, a model. With a steady system clock 1 s behind cluster time, ClockBound's segments stayed "unknown", while
`health` passed and the log was silent. 0.3.0 did so too.

**Cause.** Their readers center the interval on the system clock, so it is as wide as that distance, and no interval past `refuse_ms` is given. That is meant: a commit would
wait twice as long. But neither the manual nor the log said so.

**Still open.** The agent now logs it, with the remedies, and the manual lists it. We first called that a fix, and turned the tester's script
round. A model that checked the changed tests objected: the host is healthy, and a log line is no fix. Giving the true, wide bound has not been tried.

**Tests.** The case `segments_give_no_bound_beside_far_clock` is the tester's, and is expected to fail. `segments_unknown_beside_wrong_wall_clock` checks the line.
