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
