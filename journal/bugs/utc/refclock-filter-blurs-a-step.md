# A reference clock's filter blurred a step

A tester of this release's fixes, a model, found it. With a sound `refclock` behind chronyd, a step of the wall clocks by 50 ms made reads miss UTC by up to 5.7 ms for a poll. 0.3.0 was right.

**Cause.** A measurement was taken to be of one instant, no older than its age. A reference clock's is the mean of a poll's samples, and has their mean age.
So it could mix offsets from before and after a step that seemed to be older than it.

**Fix.** A reference clock's measurement counts as up to one poll older, so it gets the outer edges of chronyd's time over all of its samples.

**Cost.** Such a reference is a little wider (not measured), and waits up to three polls after its first start. In the case, with a poll of 8 s and a new chronyd, UTC is first read after 40 s.

**Left.** An NTP source with an even `filter` may average two samples too, which chronyd's reply doesn't show. [That was mended later](ntp-filter-blurs-a-step.md).

**Tests.** `tests/cases/utc/refclock_filter_blurs_a_step.py`, and `Chrony.AReferenceClocksMeasurementReachesAPollFurtherBack`.
