# ClockBound's segments miss a step

Known since they were built (K37). A second model tried to refute [the argument](../../what-clients-cannot-tell.md), and could not. After the agent was killed and the clock stepped back by 1 s, a read lay 999 ms below an earlier span.

**Open.** The reader adds a bound from the file to its own wall clock. Until some process has run, the file is the same with a step of any size as without. None of these was built:

| option | why not |
| --- | --- |
| Date each bound 4 s back, so that it lapses 1 s after a kill | It only shortens the exposure, and readers would exit at each restart of the agent. |
| A second process that outlives the agent | It too runs only after the step, and whatever kills a unit kills both. |
| Publish the kernel's fastest slew, a tenth | It adds 4 ms at the least, and covers no step. |
| Layout 2's marker of disruptions | It needs VMClock, and shows no step. |

The cautious branch is the status "unknown" for good. Our `libclockbound.so` has no such exposure.

**Test.** The case `segments_miss_a_step_after_a_kill`, which is expected to fail.
