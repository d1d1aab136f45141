# A thawed server put UTC off by the freeze

**Found** by the audit, in seed 950013 of `audit.py large`, and by no tester. By reading, it came with 482f75d, which let a covered span vote; 0.3.0 did not.

**How it showed.** All five servers of a site were frozen for 1.16 s, and their wall clocks stayed right. From 0.3 s after the thaw, and for
0.6 s, every host's interval for UTC was 1.08 to 1.23 s ahead of the truth. No span of cluster time was wrong.

**Cause.** A server in doubt about a step casts no vote. After 250 ms it covers the step and ends the doubt, as its clock is advanced at the start of some event.
The vote took the span from the server's `Service`, which is written only at an event's end. So if that event was chronyd's answer, the vote saw no doubt,
and the narrow span from before the cover. chronyd is asked every 50 ms, counted from the thaw, so its fifth answer comes just after 250 ms: the case showed it at
the first freeze in three runs of three.

**Fix.** The vote brings the `Service` up to date first. The other readers of the old span within an event were read too. The wall clock's estimate is held back
while the clocks are in doubt, which a cover keeps them in. `readable` may be true for one more event, which only delays an era.

**Cost.** Twenty more copies of three spans a second, on a server that has a chronyd.

**Tests.** The case `thawed_server_misplaces_utc`, and `LoneReference.ComparesUtcWithTheCoveredSpanInTheEventThatCoversAStep`. Both fail without the fix.
