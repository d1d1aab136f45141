# A remote id fell below its thread's last

Found by a tester of the clients, a model. With its agent stopped for 10 s, a thread that turned to a remote handle got ids up to 4.3 ms below its last, in 991 to 1,000 of 1,000 pairs.

**Cause.** A remote handle kept a last time of its own, and never looked at the thread's.

**Rule: all ids of a scope go through the thread's last time** (`stream_of`). Java keeps that time itself, since virtual threads move. The C call takes only a token as its floor, so Java asks again with a token of the thread's last time if the first id was too low.

**Cost.** A second round trip for such an id in Java. After a far forward jump of a host's clocks, a thread that stamped on the page is refused remote ids too, until time catches up.

**Tests.** The case `remote_id_falls_below_the_threads_last`, `Remote.AThreadsIdsRiseThroughAllItsHandles`, and `remoteReadsAgreeWithLocalOnes` in Java.
