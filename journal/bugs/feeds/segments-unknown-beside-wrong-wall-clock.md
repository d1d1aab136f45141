# Segments said "unknown" beside a far system clock, and nothing said why

Found by a tester of the feeds, a model. With a steady system clock 1 s behind cluster time, ClockBound's segments stayed "unknown", while
`health` passed and the log was silent. 0.3.0 did so too.

**Cause.** Their readers center the interval on the system clock, so it is as wide as that distance, and no interval past `refuse_ms` was given.

**Fix.** The true bound is given, however wide. `refuse_ms` limits only the span that it rests on.

ClockBound's reader adds the bound in 64 bits of nanoseconds, and sets no limit. YugabyteDB rejects one over half of `max_clock_skew_usec`, with an error that gives
the size. Both were read in their sources, and neither was run.

**Cost.** A program that waits out the interval waits for twice the system clock's distance, where it used to fail.

**A wrong first try** only logged the reason, and turned the tester's script round. A model that checked the changed tests objected: the host is healthy, and a log line is no fix.

**Tests.** The cases `segments_give_no_bound_beside_far_clock` and `segments_hold_time_beside_far_clock`, and `SegmentJudging.AWallClockFarOffGetsABoundAsWide`.
