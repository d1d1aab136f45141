# Turning kernel packet stamps into counter readings

**Problem.** The kernel's stamps take queueing out of a round trip, but they are wall-clock time,
which another daemon may step, or slew by 8% and more. An arrival placed too early, or a departure too
late, makes a span too narrow. The losses below are worked out for a packet that comes 100 µs after
a sample and waits 8 ms; only the last option was built.

| option | loses | wrong when |
| --- | --- | --- |
| subtract the stamp's age from now | nothing | any slew: by 0.6 ms under chrony's fastest |
| allow the kernel's greatest slew over the age | 1.6 ms | never, if steps are seen |
| the same, from the nearer of the samples before and after | 33 µs here, but 1.6 ms if the sample before is old | never |
| ask `adjtimex` for the slew in force | a system call | the slew changed during the wait; and hardened units forbid the call |
| fit a line to past samples, and trust it while they stay on it | a few µs | the clock leaves the line and happens to come back |
| the worse of the two samples' answers, each allowing 1,000 ppm, and never worse than the third option (chosen) | 8 µs | hard slews both ways between two samples |

The fitted line was the first idea. It was dropped because its assumption is a matter of luck that
gets worse as the disturbance gets smaller: an excursion of 20 µs comes back within a tolerance of
4 µs quite often. The chosen rule has an assumption that can be stated and tested. Going by the earlier
sample fails only if the clock was held back hard after it, and going by the later one only if it
was hurried hard before it, so the worse of the two survives either.

That still left a wrong stamp whenever a time daemon corrected hard one way and then the other
between two samples. No check can be exact, since the kernel keeps no count of changes of rate. But
unless the two corrections cancel, the samples show that some hard slew happened, and the third
option can then take over. It does so for 64 s. A steady wall clock pays nothing for that, and it
can only widen a bound.

The third option alone would end the exposure (K36), and was tried for 0.6.0. In two runs each of `one-site.toml`, at 4% of its hosts for 10 s, the median half-width rose from 0.058 to 0.086 ms,
and the headline from 0.10 to 0.15. That fails the scenario's limits of 0.07 and 0.125, so it was taken out again. No case on real programs can show the exposure, since none may slew
the machine's clock. `WallHistory.AZigzagErrsByNoMoreThanItsOwnSize` does.

It was tried once more: delete `kGentleSlew`, `kFastSlewLasts`, `fast_slew_until_`, `assumed_slew`, `slewed_hard` and `one_way` from `WallHistory`, and point the planted bug `no-slew-allowance` at what is left.
The model then places no stamp too early, with slews both ways between samples. In three runs each at 2% of the hosts, on three cores of a busy machine, the median rose from 0.063 to 0.093–0.103 ms, and the headline from 0.12 to 0.34–0.39.
The tests of `xdp`, `clock`, `lab_run` and both daemons passed, and so did `flood_crowds_out_commands`. But `wall_step_on_two_sites_too_wide` failed under load, and then began too wide, at 4.83 ms; without the change it passed its one run, at 4.4.
`wall_step_on_two_sites_ends_era` failed under that load too, and has no comparison. `flood_onset`, `flood_past_five_ms` and the widths at full size are unchecked. So it is still out, and K36 is open.

Steps looked as if they needed a timerfd with `TFD_TIMER_CANCEL_ON_SET` in every thread. They don't:
the two coarse clocks are updated together, so their difference changes at a step and at no other
time, and costs two reads of 6 ns.

A stamp from before a backward step can fall anywhere in the history, and nothing tells it from a new
one. For arrivals that turns out to be harmless, since no result is earlier than the first sample
after the step. Departures need the time before the send, to prove that they are inside the history.

`WallHistory.NoStepOrSlewMakesAStampTooGood` runs the rule against a model with steps, and slews up
to 22.5%. It fails without the step mark, and when only the later sample is used.
