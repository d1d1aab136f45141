# The kernel counts settings, not steps

[A step by zero ended an era](bugs/steps/step-by-zero-ends-the-era.md). Daemons compare the steps that they see with the count of a `timerfd`,
so that [a step back can't hide a freeze](bugs/steps/quick-step-back-hides-a-freeze.md).

Linux 6.1's `timerfd_clock_was_set` runs at the end of every call that sets a clock. It counts for each timer whose saved offset differs from the present one, and then
spoils the saved offset. So a new timer ignores settings that change nothing, and one that has rung counts all of them. Version 0.6.0 replaced a rung timer after 0.4 s.

## What can't be told apart

| | one run | another |
| --- | --- | --- |
| both before a look | −1 ms, then zero | +50 ms, then −51 ms |
| around a look | −1 ms, a look, then zero | +50 ms, −51 ms, a look, and only then the kernel's count of the second |

In each row every timer gets the same calls with the same offsets, and the looks find the same sums. The right-hand runs may hide a freeze, so both cost the time.
All that can be done is to make the rows short: the first lasts until the daemon runs, and the second for as long as a count may lag behind its step.

## Options

| option | result |
| --- | --- |
| Replace the timer in the look that finds it rung. | This was the first plan. It loses the second row's real step: the late count goes to a closed timer, and the new one ignores it. The lag includes a wait for other CPUs, and the first step has just woken the daemon, so the race is not remote. Rejected by reading. |
| Excuse a count whenever the sum is unchanged. | It hides two steps that cancel. |
| A timer that expires if the wall clock passes a mark. | It shows only a step forward that is larger than the distance to the mark, and none that follows a step back. |
| **Wake at each step, look again 2 ms later, and replace the timer then.** | Chosen. A server looked only with its other work, or every 100 ms, and an agent not during its nap. |

The old timer is read once more after the new one exists, so no step falls between them.

**The price.** The kernel's lag has no bound, and 0.6.0 allowed it 0.4 s. Two steps now go unnoticed if no look lies between them, a look falls inside the second's system call, and the caller is held up there for over 2 ms.
Steps that cancel exactly are still caught then, since the first was counted.
A setting that changes nothing still costs the time if it comes within 2 ms of the daemon's look at a real step, or before that look.

Software clocks keep 0.4 s. They count no step by zero, and the test that steps one counts it afterwards, as a process that can be held up anywhere.

## Testing it

The study's emulated machine ran in real time, and a busy host could stop it between a step and the daemons' look. `kit/emulated.py` gives QEMU `-icount shift=0,sleep=off` and no network,
so the guest's time is its count of instructions. A cluster of three servers and a host then plays 11 s in 31 s of one core.

| steps, with waits in ms | reads refused of 1,000, in 0.6.0 | now |
| --- | --- | --- |
| zero, zero, 100, zero | 0 | 0 |
| −1 ms, 100, zero | 739, and the era ended | 0 |
| −1 ms, 15, three by zero; the same twice over; with TAI's offset set twice | not reached | 0 |

A step by zero 3 ms after a real one costs nothing. After 1 ms, or at once, the agent dropped its time, as the first table predicts. A running agent covered all of seven pairs of +5 ms and a step back, from 0 to 3 ms apart.

## A second opinion

Another model looked for a rule that keeps 0.4 s for a late count and still passes a step by zero, and found none. Keeping the rung timer beside the new one doesn't help, since both of those events count on the old timer and neither on the new.
We know no system call that waits for another process's setting of the clock to return. A step by zero that comes first is harmless, since a timer that has not rung ignores it.
