# Hosts with a long poll never handed the time back

Found by testers of the clocks and of operations, both models.

With `poll_ms = 15000`, three sound hosts and all servers rebooted, no server had the time after 90 s, and `status` counted
down to a new era. A server counts votes over a second or two, and nothing made three hosts ask it within that time.
Two seeds of the swarm, 66004405 and 64052964, stalled alike at the default poll: each host asked other servers.

**Rule: while a server wants its time, a host polls at least every 200 ms, and visits one more server in each round.**

Keeping votes for longer was tried first. The two seeds' scenarios failed 12 of 24 runs with or without that.

It costs up to half as many requests again during an outage, and more where the poll is long. The pace still bounds them.
A host learns of the need only at its next poll.

Tests: `long_poll_never_hands_back`, and `Polling.AHostWithALongPollAsksEveryServerOftenWhileTheyWantItsTime`.
