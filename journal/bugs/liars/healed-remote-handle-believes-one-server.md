# A remote handle believed one server after its cut had healed

Found by a tester of the clients, a model. A handle read while it was cut off with a server that missed `--no-unmasked-site`. Six seconds after its own cut healed, its next read was 93 ms out of order.

**Cause.** A canvass didn't wait for servers that were silent the last time, however long ago that was.

**Rule.** Silence counts only while the handle goes on asking. After a second without a read, it waits for them all again.

**Cost.** While most servers are silent, each such read that rests on one server, or on a floor that nobody vouches for, waits about 0.3 s. With a shorter timeout it fails.
Dead seeds must not count as silent servers, or a cluster that has shrunk would always pay that. So a directory now says how many members there are.

**Tests.** `healed_remote_handle_believes_one_server`, and another tester's `remote_handle_skips_servers_that_were_once_silent`; `StaleSeed.AReaderThatWasIdleWaitsForTheSilentAgain` and `Remote.DeadSeedsDelayNoRareReadOfAClusterOfOne`.
