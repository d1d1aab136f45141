# A paused server obeys a `recover` that ended long ago

Found by the tester of the suspected bugs, a model.

A server was paused just after an order to go on alone. It woke 20 s after the command had ended, removed the other members, and undid a `member add` that had exited 0.

A ticket lasted 3 s on a timeline that counts only the time in which the process runs. Many short pauses stretched it too.

Tickets now age by the counter, and [a pause](../../what-lapses-at-a-pause.md) voids the ticket and its order. The server listens to its hosts for 3 s before it takes another.

**Cost.** After a pause the order must be given again, and waits those 3 s.

Tests: `paused_server_obeys_a_lapsed_recover`, `tests/quorum/lapse_test.cc`.
