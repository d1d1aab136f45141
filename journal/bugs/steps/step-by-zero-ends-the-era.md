# A step by zero ended the era

**Open again:** [the fix hid a real step](late-count-hides-two-steps.md), and is undone.

Found by a model that studied public reports, on an emulated Linux 6.1. Software clocks had hidden it.

The wall clock was stepped back by 1 ms, and 100 ms later by zero, as chronyd before 4.8 does when it starts. Each daemon dropped its time. With all of them on that machine, the era ended.

**Cause.** A `timerfd` that has rung counts every setting of the clock, and `MissedSteps` kept it for 0.4 s.

**Fix.** Daemons wake at a step, and replace the timer 2 ms later. [The options, and what stays](../../settings-are-not-steps.md).

**Cost.** A server has one more descriptor. Each step costs each daemon two wake-ups.

Tests: `step_by_zero_ends_the_era`, `kernels_count_shows_hidden_steps` and `kernels_suspend_costs_the_time`, all on a real kernel.
