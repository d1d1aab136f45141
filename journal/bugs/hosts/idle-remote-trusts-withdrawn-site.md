# An idle remote handle believed one server of a site that had grown

Found by a tester of clocks, a model. A site grew from one server to three, and was no longer declared unmasked. A
handle that had last read before that took its next read from one server, whose clocks had jumped, and was 2 s out of
order.

The number of sources came from the directory in hand, although the reply itself showed a later roster. Agents did the
same for one round.

Any reply from a later roster now voids both the old directory's floor and its single source (`Pool::check_edition`),
for agents too. In a site that is still unmasked, each change of the roster costs one more exchange.

`Remote.AnIdleReaderDoesNotBelieveOneServerOfASiteThatHasGrown` and the case `idle_remote_trusts_withdrawn_site` show
it.
