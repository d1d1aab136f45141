# Waiting pods gave up together

Found by a tester of the operator's tools, a model. One of seven servers was down, so an upgrade waited with three pods. Disks refused saves for 25 s, all three stopped, and nobody steered afterwards.

**Cause.** A failed save makes a server unready. Each of the three found that the others were a majority without it, and gave up after 10 s.

**Rule.** A server that holds a seat gives up only in its turn, so the next one sees that it has gone. Where no server has the time, the machine's wall clock gives the turns.

**Cost.** Giving up takes up to 3 s longer for each member.

**Tests.** The case of this name, and `Stopping.ServersThatAreNotReadyGiveUpTheirSeatsInTurn`.
