# An NTP source's even `filter` blurred a step

Left by [an earlier fix](refclock-filter-blurs-a-step.md), whose author, a model, noted it (K39).

**Cause.** chronyd gives the mean of two samples, with their mean age, so a step between the first and that age was half counted. It reports the larger of their spread and the source's dispersion,
and not the sum. So UTC was missed if the source was also near the edge of its bound.

**Rule: a measurement that looks old as it shows reaches back twice its age,** but not past the one before.

**Cost.** With `xleave`, a `filter` or polls under 8 s, a reference may need one more poll to start, and to narrow after a step.

**Test.** `Measurements.AnNtpSourcesMeanReachesBackToItsFirstSample`, on a model of chronyd.
