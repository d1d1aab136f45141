# A wide source numbered pulses

The tester of clients, a model, found two forms. A lone reference rightly spanned a step of 0.6 s. After four hours the cluster's UTC, which was that very span, vouched for chronyd's wrong time.
And a verdict outlasted a slew of 1 s, whose steps were each too small to void it.
Its fixer, a model, found a third (K39): an NTP source with an error of 0.15 s vouched for a step by one pulse of `rate 10`, though the cluster's narrower UTC contradicted it.

**Cause.** A source vouched if it held chronyd's time anywhere, even at one edge, and the verdict never aged.

**Rule: a witness counts for what it rules out.** All of it must lie within 0.4 s of chronyd's time, and so must the server's own samples. Old samples give way only to a witness that excludes them.
A witness widens with each move of chronyd's time, and with drift. An NTP source that is wider than the cluster's UTC has no say.

Our first try aged only the verdict, and the slew still passed: a silent NTP source gave its last word anew at each reply.

**Cost.** A reference that starts while the cluster's UTC is wrong waits until that is wider than its NTP source. A start of chronyd vouches for under an hour, which is too short for a lone `refclock` with a `poll` above 9.

**Tests.** The case `wide_ntp_source_numbers_fast_pulses`, `FirstPulse.*` and `Measurements.OldSamplesGiveWayOnlyToASourceThatRulesThemOut`.

## Left: pulses whose period is within the best witness's error

| run | pulses | the wall clock | the NTP source, whose error is 0.15 s |
| --- | --- | --- | --- |
| A | one a second | is right | is 0.05 s ahead |
| B | ten a second | was stepped back by 0.1 s | is 0.05 s behind |

Let B happen 0.1 s later. chronyd's replies are the same, since none gives the rate. The cautious branch is never to be narrower than the NTP source. That costs every receiver all that it is bought for.
[It was taken later](pulses-are-narrower-than-their-witness.md), with a setting that gives the width back.
