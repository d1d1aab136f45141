# chronyd's list of sources vouched for pulses

Found by the tester of outside things, a model, in three forms. Reads missed UTC by a second, with the reference `good`, after an NTP source was taken off chronyd's list, or while a silent receiver was still selected.
And a dead spare receiver left a sound one `unsynchronized`.

**Cause.** [An earlier fix](pulses-hide-a-step-before-first-start.md) inferred from the list that chronyd must have started on a receiver of the whole time.

**Rule: only a measurement of the whole time numbers pulses,** and only if the server saw it agree with chronyd's time since that last moved.

| option | verdict |
| --- | --- |
| More conditions on the list | Stepped pulses beside a dead receiver give the same replies as a sound receiver beside a dead one. chrony's `RCL_ReportSource` doesn't tell them apart. |
| The phase of the samples within the second | `offset`, `rate` and filters give pulses any phase. |
| A declaration by the operator | It would add a setting, and leave all three forms to a default. |
| **The UTC that the cluster still has** | It outlives a reference's reboot, widens by 0.25 ms a second, and rests on earlier measurements of the whole time. It refuses both wrong forms, and passes the third. |

That also mends a receiver whose NTP fallback is silent (K88). An NTP source, or a start of chronyd that the server watched, counts as before.

**The same mistake elsewhere.** A source whose error reached the next second could vouch. So could the server's own samples once they had grown that wide, and after four hours pulses needed nothing at all (part of K39).

**Cost.** With only `refclock`s, and a cluster that has no UTC within 0.4 s, chronyd must be restarted once while the server runs. That includes a first setup, where a lone receiver used to pass.
The open case `lone_receiver_waits_at_first_setup` shows it. A lone reference whose clock seems to have moved no longer narrows by itself after four hours, unless something numbers it.

**Left.** Pulses that come faster than the error of what numbers them may be misnumbered within that.

**Tests.** The cases `pulses_left_alone_pass_for_a_receiver`, `silent_receiver_vouches_for_pulses` and `dead_spare_receiver_leaves_reference_unused`; `FirstPulse.*`; and
`Measurements.NeitherOldNorWideSamplesLetAPulsePassWithoutANumber`.
