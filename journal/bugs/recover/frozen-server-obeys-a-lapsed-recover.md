# A frozen server obeyed a `recover` that had ended

Found by the tester of the core, a model. The server that held the order was frozen with all its clocks. The others came back and saved a change. It woke, removed them, and the change was lost.

**Cause.** Only the server's own clocks ended an order, and none of them shows a freeze.

**Rule.** A forced election that has its votes gives the command a random number, and is won only when a request repeats that.

**Cost.** Up to 75 ms and a round trip.

**Left.** A freeze while that last request is on its way, or just after it. That is an election during the command, which says that it may have taken effect. Commands of 0.5.0 are obeyed without the question.

**Tests.** The case of this name; `Order.IsObeyedOnlyOnceItsCommandHasShownThatItStillRuns`.
