# An upgrade silenced every reference for a poll

Found by a tester of the fixes to UTC and monitoring, a model. A rolling upgrade from 0.3.0 refused UTC for 10 s, with a
poll of 32 s and `refuse_ms = 6`, while `status --check` passed.

**Cause.** A reference gives nothing until it has watched a measurement, and 0.3.0's file, which holds none, was ignored.

**Fix.** That file is now read. It shows how far the wall clock has strayed from its pace since the boot's first start. Until the reference has two
measurements of its own, it votes chronyd's bound, plus twice that straying, plus how far chronyd's last measurement was off (`EarlierWatch`).

**Cost.** For those two polls it rests, as 0.3.0 did, on nobody having moved the clock before that first start, unless
chronyd's last measurement shows it.

**Rejected.** Failing `status --check` until the next poll would add up to 17 minutes for each reference. chronyd takes
`burst` only on its private socket.

**Test.** The case `upgrade_silences_every_reference`. Since 0.5.0 it starts from 0.4.0, and the reader of 0.3.0's file is gone.
