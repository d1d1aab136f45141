# Without an agent, any step refuses reads

The cost of [an earlier fix](steps-that-no-handle-saw.md), which a reviewer of the known bugs, a model, listed (K139). **Open.**

While a host's agent is stopped, a step back of 1 ms refuses all reads. A reader has only the sum of the steps, which is the same after a freeze, a step forward and a larger one back.
The kernel's [count](quick-step-back-hides-a-freeze.md) serves only a process that had a timer before the step.

Test, expected to fail: the case of this name.
