# No transmit stamps

**The problem.** The kernel [stamped one copy of a request](bugs/hosts/stamp-of-a-flooded-copy.md) milliseconds after another had arrived. This replaces [matching by content](transmit-stamps.md) and [follow-ups](follow-ups.md).

We read the kernel's source for the first three options, and built only the last.

| option | verdict |
| --- | --- |
| Take a stamp only from the route's interface | `tc` can mirror a packet ahead of that interface's queue. It also needs a look at the routes for each send. |
| Take the first `SOF_TIMESTAMPING_TX_SCHED` stamp | `__dev_queue_xmit` makes one at each device, ahead of its queue, so the first precedes any bridge. But a stamp that finds the socket's memory full is dropped in silence, and a later one then passes for the first. |
| The same, only within the call, and with room to spare | `nf_dup_ipv4`, which serves nftables' `dup` and iptables' `TEE`, sends its copy before the original reaches any device. A thread that is preempted in between would stamp it as late as it likes. |
| **Read the counter just before each send** | It needs nothing of the kernel. A wait for a core, or for earlier datagrams of the same batch, still stays out of the round trip. |

**Arrivals keep their stamps.** Whichever copy is stamped, at whichever device, it had been sent by then, and that is all that an exchange needs.

**What went.** Follow-ups, `SpareRoom`, the error queue and `WallHistory::no_later`, with their tests, and the metrics `follow_ups` and `transmit_stamps`. The two flags in the hosts' messages keep their places, and are never set.

## The cost, measured

`./dev bench lab one-site harrowgate` ran three times on each commit, in turn, on 32 virtual cores, with a fresh seed each time. The second commit has
the other first fixes for 0.6.0 too. The runs differ more among themselves than the commits do.

| half-width, ms | 1dc72ef2 | 02bfb9d9 |
| --- | --- | --- |
| one-site, median | 0.050, 0.043, 0.052 | 0.049, 0.049, 0.056 |
| one-site, headline | 0.100, 0.094, 0.104 | 0.099, 0.099, 0.106 |
| Harrowgate, headline (its limit is 4.25) | 4.342, 4.276, 4.260 | 4.211, 4.358, 4.178 |
