# A flood of about twenty times capacity passes 5 ms

Found by a tester of the record of clients, a model. At 23 times what the servers answered, 7 of 20 hosts passed 5 ms,
by up to 10.3. Tracing it showed that [ten times](flood-onset.md) was enough if the servers' queues were long.

**Causes, all mended.**

- After 8 s without a reply, a host went back to the last pace that it had heard, one round a second. It now keeps trying until it has passed 5 ms.
- Its rounds were timed by its timeout, which lags behind the queue. At first it asked a server again before the reply could come, which voids that reply.
  Later it waited over twice as long as needed. It now goes by the last reply's own delay.
- Those rounds had no jitter, so in the simulator a host could stay out of step with the moments at which a queue has room.

A host that is past a third of the promise also asks a third server. Simulated runs of 30 s in which some host passed 5 ms, with queues of 80 ms:

| flood, in times capacity | before | now |
| --- | --- | --- |
| 10 | 15 of 16 | 0 of 16 |
| 15 | 16 of 16 | 0 of 16 |
| 23 | 3 of 3 | 10 of 24 |

**Cost.** Hosts that were being paced can't tell the servers' death from a flood. With 20,000 of them and 12 servers dead for 11 s, they sent up to 610,000 requests a
second, where they had sent 400,000 for 6 s. Traffic was back to normal 2 s after the servers' return, as before.

**Since mended by [tickets](../../tickets.md).** Without them, the kernel drops a host's request like any other, so a host's chance falls as the flood grows, and at some size any rate of asking fails. One that never
gets a reply may ask only a little more than its share, or loss would multiply the traffic. It would take a filter ahead of the socket.

Tests: `tests/sim/faults/load/flood-behind-long-queues.toml`, and `flood_past_five_ms`, which may still fail.
