# ClockBound's segments miss a step

Known since they were built (K37). A second model tried to refute [the argument](../../what-clients-cannot-tell.md), and could not. After the agent was killed and the clock stepped back by 1 s, a read lay 999 ms below an earlier span.

**The part that went: 5 s after the agent's end.** Readers trust a segment for that long. The agent now forks a watcher, which sleeps on a pipe. Once the pipe closes it judges the clocks as the agent did,
and writes "unknown" at a step, a fast slew or a refusal. It also does so if a step came in the 5 s before, since the agent may have been paused. On a real kernel the status is "unknown" at the first look, 5 ms after the step, where 0.6.0 says "synchronized".
It costs one sleeping process, only with `clockbound_dir`. We had rejected it because "whatever kills a unit kills both", but `KillMode=process` sees to that.

| option | why not |
| --- | --- |
| A watcher in `ExecStopPost`, as a study proposed | systemd starts no new agent until it ends, so every restart would let the segments lapse. It also serves only systemd. |
| "Unknown" as soon as the agent ends | Readers would exit at each restart of the agent. |
| Date each bound 4 s back, so that it lapses 1 s after a kill | The same, and it only shortens the exposure. |
| Publish the kernel's fastest slew, a tenth | It adds 4 ms at the least, and covers no step. |
| Layout 2's marker of disruptions | It needs VMClock, and shows no step. |

**The part that went next: a paused agent.** A reviewer, another model, refuted the claim that the watcher can't write beside a live agent. It needs no lock to take something back: it stores "unknown" and the widest bound,
and raises an even generation by compare-and-swap (`Segments::withdraw`). Any mix of those words with the agent's is right, and the agent's next write restores the segment. On a real kernel, 5 ms after a step beside a stopped agent,
the status was "synchronized" before and is "unknown" now. The cost is up to 20 ms of "unknown" after a step that is too small for the agent to mind (under 20 µs).
The watcher sleeps while the agent lives, so it doesn't see a fast slew beside a paused agent. That would take 50 more wake-ups a second on every such host.

**Now an assumption: until a process of ours has run.** The reader is ClockBound's. It loads the file, reads the wall clock and the coarse monotonic clock, and gives the wall clock plus or minus a bound that grows with the file's age.

| | the first run | the second |
| --- | --- | --- |
| We write the file, and then no process of ours runs. | yes | yes |
| A millisecond later | nothing happens | the wall clock is stepped back by *S* |
| The reader finds | that file, at that age | the same |
| Its interval | holds cluster time | is the first run's, moved by *S* |

All that we choose is the file, which is the same in both runs. If its status is "synchronized" its bound is finite, and a larger *S* makes the second run wrong. If it is "unknown", the first run has no time either, which ends the feature.
The kernel can be made to write to a mapped file when a process dies, by a robust futex, but we know no way to make it do so within a step. The exposure lasts for one wake-up, or up to 5 s if the agent is paused or killed together with its watcher, or is paused in the middle of a write.
Our `libclockbound.so` has no such exposure.

That reviewer tried to refute these two runs, and could not. It weighed three ways to have the kernel write for us, by argument only:

| way | why not |
| --- | --- |
| An `io_uring` write, linked to a poll of the step's alarm | The alarm rings after the step has taken effect, and another task does the write. |
| A BPF program that runs before the clock is set | It needs privileges that the agent lacks, and its maps are no files that a reader can open. |
| A file whose every read faults into our code | Readers map it once, and a mapped page doesn't fault. |

**Tests.** `segments_outlive_a_killed_agent`, `Segments.AreWithdrawnBesideTheirWriterUntilItsNextWrite`, and `segments_are_read_just_after_a_step`, which is expected to fail.
