# `recover` took a stall for the end of a search

Found by the author of a study, a model: on two overloaded cores `recover_after_shorter_takeover` lost a saved change in 2 runs of 8. With 24 busy loops on two cores and eight runs at once, it did in 5 of 8.

**Causes.** The watch had three holes. In each, the server ended its listening against evidence that had reached it.

1. A host that says "I have not looked elsewhere yet" held the watch open for two of its rounds, 1.2 s. But an agent may be silent for 2.5 s, and the rest of the watch allows for that.
2. A frame counted as news only if its horizon was a whole hold past the server's. For 10 s after `takeover_ms` is lowered, each is 1 ns past the last. A far host didn't tell such frames at all.
3. The control thread times the listening, but reply threads read the requests, and they run 14 steps nicer. Time in which those didn't run counted as the hosts' silence.

**Rules.** A search ends when that very host says so, or has been silent for a whole window. Any frame that the server lacks is news, and a host that is needed tells it.
A reply thread that has not run for 0.4 s is a pause: the server listens again, also as a voter of a site or region, whose own pauses didn't count before either.

**A wrong guess.** The second cause seemed to be the only one. Fixing it alone left the simulated run wrong: while the old pins hold, the cut-off servers look steered, so the host never looks for the new frames.
We did not find out which hole each of the starved runs fell into.

**Cost.** None if hosts run. A host that dies in mid-search holds `recover` for 3 s and not 1.2. So does every search if over 64 hosts search at one server, since it tracks no more.

**Left.** Requests that the network or a full queue drops, or an agent that is stopped for over 3 s, look like a host that is cut off.

**Tests.** Under that load the case is now right in 24 runs of 24. `hasty-recover-while-the-horizon-stands-still` shows the first cause in the simulator, and
`recover_beside_a_stalled_reply_thread` the third. `Watch.AwaitsTheEndOfEachHostsSearchUnlessThatHostHasGone`. No test shows the second alone.
