# Pulses hide a step from before the server's first measurement

This was left by [the fix for pulses](pulse-source-hides-whole-seconds.md), whose fixer, a model, noted it. A reference follows a pulse per second, its wall clock is stepped back by a second, and its server
then starts for the first time since the boot. Reads missed UTC by that second for the rest of the case's 16 s, with the reference `good`. Three references outvote it.

**Cause.** chronyd numbers a pulse by its own time, so it reports the wrong second with a bound of microseconds. The server has no earlier measurement to hold against that.

**No node can tell.** Take two runs of a cluster with one reference. In both, its chronyd has a `refclock` and an NTP server, which has just stopped answering.

| run | the `refclock` | the wall clock | UTC |
| --- | --- | --- | --- |
| A | gives the whole time | is left alone | T |
| B | gives pulses | is stepped back by 1 s before the server starts | T + 1 s |

Let all of B happen one second later than A, but for the reference's wall clock, which then reads the same. Every clock and packet that a node sees is the same in both. So are chronyd's replies,
which don't say whether a `refclock` gives pulses. A read that holds UTC in B must therefore be a second wide in A, for as long as the NTP server is away, and the same goes for a step of any number of seconds.
A is a receiver with a fallback, in plain use.

We first left it open for that reason. But refusing is right in both runs, and costs A only its UTC until the NTP server answers.

**Fix.** With no earlier measurement, a `refclock` counts only once a source of the whole time has borne chronyd's time out, since that last moved (`Numbering`).

| what may bear it out | outcome |
| --- | --- |
| only a start of chronyd that the server watched | Right, but a server that starts after its chronyd never gets UTC, and that is the common boot. |
| also an NTP source that measures twice, and agrees | Twice, since an interleaved measurement reaches back a poll. With polls of 1 s the reference was good after 4.1 s, and with the default of 64 s after 130 s. |
| also a `refclock` beside no NTP source | chronyd can't have started on pulses alone, but for `local`. No reply says whether it has that, but such pulses keep its stratum, so we ask for stratum 0. Good after 2.1 s. |

"The only source" would have been too narrow: a receiver is often two `refclock`s, its pulses and its messages. So any other must be on the same second.

**Left.** Pulses on `local stratum 1` pass for a receiver. Pulses that come faster than the NTP source's error may be misnumbered within that.

**Tests.** The cases `pulses_hide_a_step_before_first_start` and `local_pulses_alone_before_first_start`, which missed UTC by 1 s and 2 s, and `server_after_chronyd_gets_utc`.
