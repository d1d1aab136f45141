# Turning kernel packet stamps into counter readings

**Problem.** The kernel's stamps take queueing out of a round trip, but they are wall-clock time,
which another daemon may step, or slew by 8% and more. An arrival placed too early, or a departure too
late, makes a span too narrow. The losses below are worked out for a packet that comes 100 µs after
a sample and waits 8 ms. Releases up to 0.5.0 use the last option, and later ones the third.

| option | loses | wrong when |
| --- | --- | --- |
| subtract the stamp's age from now | nothing | any slew: by 0.6 ms under chrony's fastest |
| allow the kernel's greatest slew over the age | 1.6 ms | never, if steps are seen |
| the same, from the nearer of the samples before and after | 33 µs here, but 1.6 ms if the sample before is old | never |
| ask `adjtimex` for the slew in force | a system call | the slew changed during the wait; and hardened units forbid the call |
| fit a line to past samples, and trust it while they stay on it | a few µs | the clock leaves the line and happens to come back |
| the worse of the two samples' answers, each allowing 1,000 ppm, and never worse than the third option | 8 µs | hard slews both ways between two samples |

The fitted line was the first idea. It was dropped because its assumption is a matter of luck that
gets worse as the disturbance gets smaller: an excursion of 20 µs comes back within a tolerance of
4 µs quite often. The last rule has an assumption that can be stated and tested. Going by the earlier
sample fails only if the clock was held back hard after it, and going by the later one only if it
was hurried hard before it, so the worse of the two survives either.

That still left a wrong stamp whenever a time daemon corrected hard one way and then the other
between two samples. No check can be exact, since the kernel keeps no count of changes of rate. But
unless the two corrections cancel, the samples show that some hard slew happened, and the third
option can then take over. It does so for 64 s. A steady wall clock pays nothing for that, and it
can only widen a bound.

The third option alone would end the exposure (K36), and was tried for 0.6.0. In two runs each of `one-site.toml`, at 4% of its hosts for 10 s, the median half-width rose from 0.058 to 0.086 ms,
and the headline from 0.10 to 0.15. That fails the scenario's limits of 0.07 and 0.125, so it was taken out again. That put width before a right answer, and [it is now back](bugs/steps/slews-that-cancel-misplace-a-stamp.md).

Two cheaper rules were looked for. Given only the samples and the kernel's limit, no rule is tighter, apart from rounding 22.6% up to 25%. More samples would help, so the newest 16 were kept unthinned.
In two runs each, the median was 0.121 and 0.129 ms with that, and 0.123 and 0.145 without. On real agents it gained nothing, so it was dropped. A thread that waits to run takes no samples.

Steps looked as if they needed a timerfd with `TFD_TIMER_CANCEL_ON_SET` in every thread. They don't:
the two coarse clocks are updated together, so their difference changes at a step and at no other
time, and costs two reads of 6 ns.

A stamp from before a backward step can fall anywhere in the history, and nothing tells it from a new
one. For arrivals that turns out to be harmless, since no result is earlier than the first sample
after the step. Departures need the time before the send, to prove that they are inside the history.

`WallHistory.NoStepOrSlewMakesAStampTooGood` runs the rule against a model with steps, and slews up
to 22.5%. It fails without the step mark, and when only 1,000 ppm is allowed for.
