# A server that covers a jump stays wide beside one peer and two hosts

Found by the swarm, at seed 71017338. **Open.** It costs width only, and `status` shows the wide server.

One of two servers sees its counter and its witness part by 482 ms, and covers both. Only its peer and two hosts have the time, as three hosts are rebooting. Those come back and
take the wide span, which then narrows at the slew: for minutes.

**Why it stays.** In this run the witness jumped. In another the server's counter jumped, and so did those of its peer and of the two hosts, as on one hypervisor. Every message is the same in both.
To narrow, the server would have to believe one peer and two hosts, and it takes time only from [two servers of a site or three hosts](../../two-sources-or-none.md). Seeds 91000267 and 120001677 are of the same kind.

**Tried, and undone.** We let a server with a readable span narrow it to the outer edges of one peer and two hosts. The seed then passed. But in that other run the sound server's span was 99 ms wrong, in 10 of
10 seeds. It is kept as `tests/sim/faults/handbacks/one-peer-and-two-hosts-jump-alike.toml`.

Test, expected to fail: `tests/cases/steering/seed-71017338.toml`.
