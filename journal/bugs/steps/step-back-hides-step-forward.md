# With the agent down, a step back of the wall clock hid a later one forward

Found by a tester of clocks, a model. The wall clock was stepped back by 1 s. Later the host was frozen for 200 ms and
its wall clock was set right, and reads stayed 199 ms out of order.

A reader compared the sum of all steps with the page's, which only an agent moves. Each handle now follows the sum as
the agent does, and covers every step forward that it has seen until the next sync (`ClockMemory`). That also holds
through an agent's restart, which sees only the net step. Keeping just the lowest sum would miss a second pair of steps,
and a step back that follows one forward.

What is left can't be told apart. In one run the wall clock steps back by 1 s, the host is frozen for 200 ms, and the
wall clock steps forward by 200 ms. In the other it only steps back by 800 ms. Every clock then reads the same in both,
so a handle that didn't read between the steps, with no agent running, sees one run. Refusing after every net step back
would not help, since the two steps may also cancel.

`ClockFaults.NoStepBackThatAReaderHasSeenHidesOneForward` and the case `step_back_hides_step_forward` show it.
