# A compressed log of the day before stopped a report

Found by a tester of the operator's tools, a model. The manual's report on one whole day exited 2 if the day before was compressed. So does 0.3.0.

**Cause.** Entries up to an hour from a stamp are used, and an unreadable file of any day within that reach was an error.

**Fix.** It is an error for the stamps of its own day. Those of another rest on the entries that can be read, as if the file had been moved away. A report also stops at such a day within a long gap, which it used to skip.

**Tests.** The case `packed_day_before_stops_report`, and `UtcLog.ACompressedDayIsAnErrorJustWithinThePeriod`.
