# Pulses hide a step from before the server's first measurement

This was left by [the fix for pulses](pulse-source-hides-whole-seconds.md), whose fixer, a model, noted it. A reference follows a pulse per second, its wall clock is stepped back by a second, and its server
then starts for the first time since the boot. Reads missed UTC by that second for the rest of the case's 16 s, with the reference `good`. Three references outvote it.

**Cause.** chronyd numbers a pulse by its own time, so it reports the wrong second with a bound of microseconds. The server has no earlier measurement to hold against that.

**Open: no node can tell.** Take two runs of a cluster with one reference. In both, its chronyd has a `refclock` and an NTP server, which has just stopped answering.

| run | the `refclock` | the wall clock | UTC |
| --- | --- | --- | --- |
| A | gives the whole time | is left alone | T |
| B | gives pulses | is stepped back by 1 s before the server starts | T + 1 s |

Let all of B happen one second later than A, but for the reference's wall clock, which then reads the same. Every clock and packet that a node sees is the same in both. So are chronyd's replies,
which don't say whether a `refclock` gives pulses. A read that holds UTC in B must therefore be a second wide in A, for as long as the NTP server is away, and the same goes for a step of any number of seconds.
A is a receiver with a fallback, in plain use.

Waiting for another source to number the seconds would mend only the runs in which one answers. It would leave A without UTC, and can't tell a misnumbered pulse from a wrong NTP server.

**Test.** The case `pulses_hide_a_step_before_first_start`, which is expected to fail.
