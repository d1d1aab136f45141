# With a long poll, servers had no pace to ask for

Found by a model in the simulator, while following another lead. It came in after 0.3.0.

5,000 hosts had a `poll_ms` of 2000, and their three servers rebooted. The hosts then sent 43,000 requests a second where 5,000 is usual, and were still 6.9 ms wide when the run ended.

**Cause.** [A host asks every 200 ms while a server wants its time](../handbacks/long-poll-never-hands-back.md), whatever its poll. But a server names a pace only if that is longer than the cluster's poll, and
none is longer than 2 s. So nothing drained the queues.

**Rule: the pacer takes the poll to be 500 ms at most.** No seed of 10 then passed 4.7 ms. Nothing changes at a `poll_ms` of 500 or less.

**Cost.** A host may now hear of a pace that is shorter than its poll, and take its old span for a sign of a flood. On a jittery LAN at `poll_ms` 5000, hosts sent 2,800 requests a second, where they had sent 1,950.

A cap of 200 ms also passed, but was wider in most runs. Capping only while the server wants its hosts still left 6.5 ms.

**Since mended by [tickets](../../tickets.md).** Without them, at a `poll_ms` of 1000 or more, a flood of ten times the capacity takes hosts past 5 ms: to 6.5 ms at 1000, where it was 11.2, and to 12.5 at 5000. A flooded host asks only four times in each poll.

**The attempt, which was undone.** A host between a third of the promise and all of it retried failed rounds as at the default poll. That passed the flood in 100 of 100 seeds at 1000 and 2000,
and in 48 of 50 at 5000. But a host can't tell a flood from an outage, and a long poll is chosen because the network carries no more. With 3,000 hosts at `poll_ms` 2000 and `packet_us = 100`,
all servers were stopped for 7 s. Hosts then passed 5 ms after the return in 9 of 10 seeds, where they had in 1. An outage is the likelier fault.

Hurrying only hosts that have heard of a pace failed the flood in 16 of 16 seeds at 2000, since some hear nothing. Retrying silence at 500 ms failed it in 4 of 16.

**It came back, and one lucky seed hid that.** The test failed when scopes got their own steerers. But a model that traced it found that the code before them failed too, at four of five fresh seeds.

- **Cause.** A server judges the network in trials of two periods, and took the period to be the cluster's poll. So for 4 s after its start it named no pace, while its interface dropped up to 40% of the packets.
  Hosts' votes came through 58 ms of queue, and the first pins were up to 14 ms wide.
- **Rule.** While a server wants its hosts' time, it takes their period to be the one that they then keep.
- **Gain.** One of six seeds passed before. Nine of nine do now, and no read passes 3.0 ms, where it was 6.5. At a `poll_ms` of 5000, one seed went from 6.7 ms to 3.4.

Tests: `tests/sim/faults/load/hurried-hosts-of-a-long-poll.toml`, and `flood-at-a-long-poll`.
