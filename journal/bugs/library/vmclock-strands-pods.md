# Taking up a VMClock took all reads from containers

Found by a model that studied public reports. `/dev/vmclock0` became readable beside a running agent. From then on, readers with a `/dev` of their own got `NO_CLOCK`, while every check on the node passed.

**Cause.** Readers had to open whatever the page named, and the agent judged by its own view.

**Fix.** A reader that lacks the default device reads without it, and a page that began without it doesn't name it to older libraries. [The options and the cost](../../readers-without-the-vmclock.md).

Tests: `vmclock_strands_pods` and `ClockFaults.OnlyAHandleThatNeverHadTheVmClockReadsWithoutIt`.
