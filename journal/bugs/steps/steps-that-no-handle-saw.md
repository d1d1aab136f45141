# Two steps that no handle saw hide a freeze

Left by [an earlier fix](step-back-hides-step-forward.md), whose author, a model, pointed it out. With no agent, the wall
clock stepped back by 1 s. The host was then frozen for 200 ms, and its wall clock set right. Reads were out of order by about that much.

**Cause.** Two runs can't be told apart: this one, and one in which the wall clock only steps back by 800 ms. The kernel
keeps the sum of the steps and no history, so each clock reads the same in both. A timer with `TFD_TIMER_CANCEL_ON_SET`
tells that there was a step, but not how many, nor of what size, and a handle that is opened afterwards has none. So the only
safe answer is to refuse after any step at all, which would end the promise that a step back changes no span.

**Fix.** We gave that promise up for hosts without an agent. A read fails if the sum of the steps differs from the page's, and the slot is over 0.4 s old.
Without that age, every host would refuse for the moment that its agent takes to record a step. A host that was cut off or polled slowly still did, after 13 of 20 steps
in `step_at_a_slow_poll_refuses_reads`: an old slot shows that no sync came, not that no agent runs. So the agent now wakes every 0.3 s at least, and
puts on the page when it last found the sum as recorded. The 0.4 s count from then. None of the 20 steps refuses a read.

| other signs of a running agent, none built | why not |
| --- | --- |
| It holds the page's lock. | So does one that is stopped or hung, and a read would make system calls. |
| The page says when it is next due. | That needs no wake-up, but after a kill steps could hide for a whole poll, however long. |
| The reader waits a moment for it. | A read would block, and on a busy machine still fail. |

It costs up to 3.3 wake-ups a second at a slow poll. The word lies in spare bytes, which older libraries skip. Beside an agent of 0.4.0 it
grows old, and the slot's age decides as before.

That alone was not enough, by reading: an agent that then started would record the sum, and keep the span. So it drops one that it inherits across any step.
Its next span is then a first, and may be wider than the last. We had overlooked that, and two seeds of the swarm counted it as growth. The host has no
upper edge to keep, and to refuse until the old width allowed the new would gain nothing. So the simulator's check of growth begins again there.

The check lies on the path that only a step leads to. In three runs each, taken in turn on a busy machine, `spanclock_now` cost 1.12 to 1.22 times `clock_gettime`, against 1.13 to 1.20 before.

**Left.** Steps that cancel exactly, and all three events within 0.4 s of the agent's last look.

**Tests.** The cases `steps_that_no_handle_saw` and `step_at_a_slow_poll_refuses_reads`, `ClockFaults.AStepRefusesNoReadWhileAnAgentWatchesHoweverOldItsSync`, `ClockFaults.AnyStepThatNoAgentRecordsRefusesReads` and `Safety.ARestartedAgentKeepsNoSpanAcrossStepsThatItDidNotSee`.
