# A wrong reference overruled one that was added

A tester of the connectors, a model, found it. After a sound reference joined a lone one that was 50 ms off, reads missed UTC by 47 ms for minutes.

**Cause.** In a dispute, a tally keeps the edges of the last offset. An offset doesn't say which list made it.

**Fix.** A server uses older edges only once it has itself seen the present list agree. That holds for a new process too: adding a
reference usually restarts it, and the others then hand it the old offset.

**Cost.** An anchor that starts during a dispute gives the outer edges, which may be too wide to read.

**Tests.** `tests/cases/utc/second_reference_is_overruled.py`, and `Keeping.WhatAnotherListAgreedOnLimitsNoEdge`.
