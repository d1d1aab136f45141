# A remote read returned the time of an era that had ended

Found by a tester of clocks, a model. A site was cut off until the others began a new era. A remote read there that
waited 100 ms in two servers' queues succeeded, up to 17 minutes below reads that had ended.

A server gives its lower edge at the reply and its upper edge at the receipt, so a queue makes the answer narrower than
the server's own span. Only the result was held to the refusal limit, but a new era waits only until no *span* can be
read.

An answer whose server was itself past the limit is now widened so far that it bears out no readable edge (`vote_of`).
Adding the queue to the result would not do: early upper edges and late lower ones narrow it without any queue. It costs
only reads from servers that hosts would refuse too.

`Remote.AWaitInTheQueuesDoesNotMakeSpansPastTheLimitReadable` and the case `remote_read_of_ended_era` show it.

## The mend was not enough

A model found this again in 0.7.0, once the simulator played remote reads. In a site of four servers or more, two early upper edges and two late lower ones made a narrow result of the widened answers, 40 s below earlier reads.
The read had gone on asking for 600 ms, while it looked for a site with frames. It showed at refusal limits of 4 and 20 ms, and by arithmetic the default needs answers a second apart. No fixed widening can do.

**Rule.** A remote read is within the limit only if as many answers as it needs were. The test is `remote-read-narrows-an-ended-era`.
