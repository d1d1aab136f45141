# A late count hid two steps

Suspected in the journal (K17), and shown by a tester, a model. While a CPU went offline, Linux 6.1 counted the second of two steps, +500 and −501 ms, 34 to 74 ms late. The server missed the pair in five tries of five. 0.6.0 had caught them.

**Cause.** [The mend of a step by zero](step-by-zero-ends-the-era.md) gave the kernel 2 ms to count a step, where it had had 0.4 s.

**Fix.** It has 0.4 s again, on real and software clocks alike. The guarantees now name that limit.

**Cost.** That mend is undone. A late count and a setting by zero [can't be told apart](../../settings-are-not-steps.md), so a setting within 0.4 s after a step costs a daemon its time. If every machine does that at once, the era ends.
A wrong answer is the worse bug, so `step_by_zero_ends_the_era` is an open case again, unchanged. `settings_far_apart_cost_nothing` has its forms with 450 ms or more between, and two forms of `kernels_count_shows_hidden_steps` wait that long in place of 15 ms.

| other way, all by reasoning | why not |
| --- | --- |
| Only agents wait 0.4 s, and a site outvotes its server. | An unmasked site outvotes nobody. |
| `membarrier` as a wait for other CPUs' calls. | It covers a CPU that goes offline, but not a caller that is preempted. |
| Timers on the wall clock that bound the hidden step. | They show nothing if the step back comes first. |
| A setting moves the phase of the kernel's ticks, and a late count doesn't. | It needs the kernel's private line, and can't count several settings. It would excuse a single step by zero, and is left to try. |

**Tests.** `late_count_hides_two_steps` plays the setting by zero, which the emulated machine can time. The tester's script, with a real CPU going offline, runs in real time and is not in CI. It was right in one run of five tries, and set no scene in another, on busy cores.
