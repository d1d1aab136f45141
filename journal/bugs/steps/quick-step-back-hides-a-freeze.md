# A quick step back hides a freeze from a running agent

Seen once by a tester of the clocks, a model (K26).

A host is frozen for 50 ms. Its wall clock is set right, and then back by 80 ms, before its agent next runs. It read 50 ms out of order until its next sync, as if the wall clock had never been set.

**Cause.** Daemons went by the sum of the steps, which is the same after one step back of 30 ms. We had thought that the kernel keeps no count. A reviewer, a model, found one in Linux's `fs/timerfd.c`:
a timer with `TFD_TIMER_CANCEL_ON_SET` gains a tick at each step, and `/proc/self/fdinfo` shows those.

**Rule: an agent or a server that has seen fewer steps than the kernel has counted drops its time** (`MissedSteps`), as it does after an absence. The count rises just after the clock changes, so the two are compared as running totals.

**Not chosen.** One timer for the life of the process. Once it has rung it also counts calls that step nothing, such as a new offset of TAI, and those may come on all machines at once. So it is replaced after 0.4 s of quiet.
A new tester, a model, recalled that chronyd sets TAI's offset just after its first step. So a change of that offset accounts for one tick. No test covers that.

**Cost.** One `poll` for each look at the clocks. Two harmless steps between two looks cost a host its span until its next sync, and a server its time. On every machine at once, they would end the era.

**What stays.** Reads and replies between the second step and the daemon's next look or two. Steps that cancel exactly while no daemon runs (`too_wide_host_reads_again`).

**At first tested only on software clocks,** which [hid a bug](step-by-zero-ends-the-era.md), and which count their steps as we read the kernel to do, since no test may step the machine's clock. `WallStepAlarm.ReadsTheKernelsCount` reads a real timer's count, but sets that by an `ioctl`.

Tests: `quick_step_back_hides_a_freeze` and `SoftwareNode.OnlyStepsBetweenTheSameTwoLooksAreMissed`.
