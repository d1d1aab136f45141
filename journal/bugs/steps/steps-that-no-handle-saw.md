# Two steps that no handle saw hide a freeze

Left by [an earlier fix](step-back-hides-step-forward.md), whose author, a model, pointed it out. With no agent, the wall
clock stepped back by 1 s. The host was then frozen for 200 ms, and its wall clock set right. Reads were out of order by about that much.

**Not fixed.** Two runs can't be told apart: this one, and one in which the wall clock only steps back by 800 ms. The kernel
keeps the sum of the steps and no history, so each clock reads the same in both. A timer with `TFD_TIMER_CANCEL_ON_SET`
tells that there was a step, but not how many, nor of what size, and a handle that is opened afterwards has none. So the only
safe answer is to refuse after any step at all, which would end the promise that a step back changes no span.

**Test.** The case `steps_that_no_handle_saw`, which is expected to fail.
