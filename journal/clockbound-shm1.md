# ClockBound 3's segment

ClockBound 3's built-in clients open only `shm1`, and accept only layout 3. The agent writes layouts 1 and 2. It does not write this one, because
it can't carry our bound. This comes from reading `shm.rs`, `shm/reader.rs` and `client_impl.rs` of aws/clock-bound at 281c8dd. Nothing was run.

The segment holds a reading of the CPU's cycle counter, the time and the bound at that reading, the counter's period and its error, a rate of drift, and a
time after which all is void. A client reads the cycle counter and extrapolates. That looked like a better fit than the older layouts, since it
could give cluster time itself, with no detour through the system clock.

But our bound also rests on what each read checks, and this client reads no clock but the cycle counter.

| event | our library | a client of `shm1` |
| --- | --- | --- |
| The machine freezes with its counter, and the wall clock is stepped to make up for it. | raises `latest` by the step | is behind by the freeze, and says "synchronized", until the agent runs again |
| The counter goes back, as it may in a suspend. | refuses | takes the elapsed time for zero, and gives the last interval as "synchronized" |
| The same, and the agent is dead. | refuses | does so until the counter has caught up, since the void time is judged by that counter too |

| option | why not |
| --- | --- |
| an early void time | It is measured by the counter that failed. |
| a wider bound, or more drift | No number covers a freeze of unknown length. |
| VMClock's marker, which the client does check | It needs that device, and tells only of what the hypervisor announces. |
| write it, and state the exposure | Layouts 1 and 2 have one too, but they follow a step that makes up for a freeze, and expire by a clock that never goes back. Here a wrong answer can last as long as the machine had been up. |

Programs that load ClockBound 3's `libclockbound.so` are served by ours, which makes every check.
