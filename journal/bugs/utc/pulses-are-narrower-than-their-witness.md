# Pulses were narrower than what numbered them

Two wrong answers were open, and a reviewer, a model, [refuted the arguments for both](../../refuting-the-arguments.md). With `rate 10`, a step of 0.1 s made a reference miss UTC by that much if it
[hid within an NTP source's error](wide-source-numbers-pulses.md), or [came while a server with under 16 samples was down](unwatched-step-passes-for-drift.md).
With 16 samples, that fix had a fault that 0.5.0 lacks: after a stop it held off a jittery receiver for good, if its samples had agreed on a wrong rate. A unit test now shows that.

**Cause.** Pulses were either believed to the microsecond or not at all, though a witness rules out only the pulses beyond its error.

**Rule: pulses are no narrower than their best witness.** The reference keeps an interval, the slip, for how far they may be misnumbered, and adds it to their samples.
When chronyd's time may have moved, the slip grows by what the earlier samples allow. A source of the whole time cuts it down, and a watched start of chronyd ends it.
Pulses slip only by whole periods, so less than half of one counts as none. The operator may declare the period by `pulse_rate`. The rule about 16 samples is gone.

| not taken | why |
| --- | --- |
| hold off pulses after any stop, however few the samples | It keeps every jittery receiver wide for good. |
| read `chrony.conf` | It may include other files, lie in another container, or have changed since chronyd read it. |
| add the slip to each sample | They would no longer show the oscillator's rate. |

**Cost.** With no `pulse_rate`, a receiver whose chronyd started before the server is as wide as the NTP source or the cluster's UTC that bore it out. Each restart of the server adds the error
of the samples on both sides of it, once that passes 1 ms. The receiver of `stopped_server_keeps_noisy_receiver_wide` ended at ±3.3 ms.
The tester of this fix, a model, noted that a serial receiver so trebles its width, and that a rate which was declared afterwards did not undo that. Now it does.
After a rollback, a server whose history has a slip begins as at a first start.

**Left.** Pulses faster than 500 a second, as moves under 1 ms go unnoticed. A history from 0.5.0 is taken to have no slip.

**Tests.** `Measurements.FewSamples*`, `PulsesAreNoNarrower*` and `AJitteryReceiver*` failed before. The cases `fast_pulses_hide_a_step_within_ntp_error`,
`restart_forgets_that_pulses_may_be_misnumbered` and `declared_pulses_stay_as_wide_as_ntp` use a real chronyd.
