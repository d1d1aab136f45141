# A quick step back hides a freeze from a running agent

Seen once by a tester of the clocks, a model (K26). **Open: no node can tell.**

A host is frozen for 50 ms. Its wall clock is set right, and then back by 80 ms, before its agent next runs. It reads 50 ms out of order until its next sync, as if the wall clock had never been set.

In a second run nothing freezes, and the wall clock steps back by 30 ms. All clocks read the same. The agent's `timerfd` wakes it in both, and counts no steps.
On the machine's own clocks that wake-up comes at the first step, so the agent must also be stopped, or kept from a processor between the two.

The cautious branch drops the span at every step, in either direction. Every correction would then refuse reads for a round trip, and on a host that is cut off, for good.
A server would lose its time likewise, so a step of every machine would end the era.

Test, expected to fail: `quick_step_back_hides_a_freeze`.
