# Pulses that chronyd reloaded hid a step

The fixer of [the same bug with `local`](local-pulses-hide-a-noticed-step.md), a model, noted this from the code. The wall clock was stepped by a second while chronyd was down. chronyd came back with `-r`, while neither
its name server nor its NTP server answered. Reads missed UTC by that second, with the reference `good`.

**Cause.** [A first update after "unsynchronized"](mended-receiver-stays-wide-for-hours.md) was taken for one by a source that gives the whole time. But chronyd answers while it resolves names, and only then reloads
its samples. Its first update was by the stored pulses, and the server dropped its own sound samples.

**Fix.** chronyd must have been unsynchronized while a source had samples. No source has any before the reload, and a live one needs three before it is selected.

That was [not enough for a quick restart](quick-reload-of-pulses-hides-a-step.md).

**Cost.** With `-r` or `maxsamples 1`, a restart of chronyd no longer ends the doubt of a reference clock.

**Left.** [Stored pulses that chronyd selects only some time after the reload](first-update-is-believed-unchecked.md) still passed.

**Tests.** The case `reloaded_pulses_hide_a_step`, and `Chrony.ASourceWithNoSampleSaysSoByItsAge`.
