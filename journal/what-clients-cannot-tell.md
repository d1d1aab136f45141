# Wrong answers that the clients' side can't prevent

The manual admits each of these. A model went through them again for 0.4.0, by reading. Each has two runs that look alike to the node that would have to act.

| exposure | one run | the other |
| --- | --- | --- |
| A ClockBound segment after a step, a fast slew or a suspend | The reader's wall clock has just stepped, and the agent has yet to run. | Time has passed. The file is the same, and the reader's code, which is not ours, looks at nothing else. |
| The same, for 5 s after the agent is killed | It is dead. | It has yet to be scheduled. ClockBound's clients fix that grace themselves. |
| A packet's stamp between two opposite slews | The wall clock ran slow and then fast between two samples, and the packet came at the turn. | It ran evenly, and the packet came earlier. The samples and the stamp are the same, and the kernel counts no changes of rate. |
| UTC on a host that is cut off | The references were wrong when it last heard them agree, and have since been mended. | They were right. It has had the same packets. |
| A snapshot of PostgreSQL's disk that is started without a promotion ([other copies show](copies-of-a-database.md)) | It is a copy, and the original has gone on. | The original crashed, and is starting again. The files are the same. |
| Commits that an asynchronous standby missed | The old primary showed more. | It had stopped. So the promoted server refuses that time. |
| A session that is closed during early release's wait | It was told to end. | The server crashed. The client gets no "ready" in either, and must treat both alike. |

Some could be traded for something else:

- **Segments** could say "unknown" at an orderly stop. That was so once, and [their readers exit on it](files-and-interfaces-that-fail.md). It would not help after a kill.
  [The library](../docs/integrations.md#clockbounds-library) has none of these exposures.
- **Packet stamps** now always allow for the kernel's fastest slew, at [a cost in width](bugs/steps/slews-that-cancel-misplace-a-stamp.md).
- **An error's text** could be held back under early release. But a query's rows go out before its transaction ends too, so clients must wait for "ready" either way.

Others lie outside what the extension sees. A query that doesn't call `read_at` never tells it the time, `postgres_fdw` and `dblink` commit on connections of their own, and a
table that is no ledger has asked for no guard.

Two have been closed. A reference votes only on [measurements that it has watched](bugs/utc/makestep-without-the-clock.md), so a move of the clock before a server's first start
shows. And a database that is used during its restore [takes no more old rows](bugs/postgres/restored-database-takes-old-numbers.md).
