# Replies that filled a slow link's queue crowded out heartbeats

A tester of [the spare sockets](one-peer-fills-a-socket.md), a model, suspected it. A socket's buffer no longer limits its share of the interface's queue, so one reply thread can fill that.

**Rule: control traffic goes first.** Its sockets have `TC_PRIO_INTERACTIVE`, which needs no privilege. `pfifo_fast` gives that a queue of its own. `fq_codel` has one for each flow, but this kernel lacks it, so that was not run.

**Cost.** In such a queue, replies wait behind control traffic. Not measured.

**Left.** A single queue, as under a bare `tbf` or in a switch, drops all alike. A socket can't tell that from a neighbour that answers no ARP.

**Test.** `ControlPort.RepliesThatFillASlowLinksQueueCrowdOutNoHeartbeat`.
