# chronyd's first update was believed unchecked

Earlier fixers, who were models, noted three ways from the code. Another ran each with chronyd 4.3. In all, the wall clock stepped back by a second, and reads missed UTC by that second with the reference `good`.

| case | chronyd's first update |
| --- | --- |
| `pulses_selected_after_reload_hide_a_step` | was by stored pulses, which it selected a while after the reload |
| `reloaded_ntp_samples_hide_a_step` | was by an NTP server's stored samples from before the step, while another server had been seen to gain one |
| `step_at_first_update_misnumbers_pulses` | was sound, but the step came before the server's next request |

**Cause.** [A first update ends the doubt of pulses](mended-receiver-stays-wide-for-hours.md). Five fixes had each added a sign that chronyd had really started afresh. None looked at what the update rested on.

**Fix.** `Gathering` replaces those signs with one rule: the update must agree with the selected source's newest measurement, and that must be from after the last move of chronyd's time.

- The server must have seen that very source's newest sample change twice while chronyd was unsynchronized. A reload changes it once, and pulses don't.
- It follows chronyd's time, not the wall clock, and takes out what the update took off. So it tells another's step from `makestep`, up to the reply that shows the measurement.

**Cost.** A doubt also outlasts a restart of chronyd if the server stalls for half a second after the source's first sample, or if the source polls faster than the server goes through chronyd's list,
at one entry each 50 ms. The first version [also failed with a pool](pool-keeps-restarted-reference-wide.md). A chronyd without `-x` was tested only as a model.

**Tests.** Those cases, and `FirstUpdate.*`.
