# A container read on after an announced migration

Suspected in the journal (K18), and shown by a tester, a model. 0.6.0 refused.

**Cause.** [The mend for a device that appears late](../../readers-without-the-vmclock.md) let every reader do without the device, also on a page that began with it.

**Fix.** Only a late device is optional. The error names both remedies.

**Cost.** Containers on such hosts need the device, or an agent that is told to watch none. `vmclock_strands_pods` and a test of `ClockFaults` had demanded those reads, and now demand the refusal.

**Test.** The case `pod_reads_on_after_an_announced_migration`.
