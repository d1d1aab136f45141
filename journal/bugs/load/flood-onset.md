# Hosts took a flood for a crash

Found by the simulator at other seeds than its scenario's own, and traced on real processes by a tester of stress, a model.

Under ten times the servers' capacity, a few healthy hosts passed 5 ms. They had got no reply at all, so they never heard of the
pace, took the silence for a crash, and backed off to under four requests a second.

**Rule: a host that gets no reply asks a little more than its share, from when its span is 2 s old until it has passed 5 ms.** Only then does it back off.
That is about 145 tries, where it had 52.

Twice its share was tried first. But no host can tell a flood from loss, and that broke two other rules: no loss rate
multiplies the traffic by over 1.31, and a long outage costs under half of the usual. The usual rate failed 1 seed of 200.

It costs 12 requests a second from each host, in place of 4, from the 2nd to the 14th second of a total outage. With 20,000 simulated hosts
whose 12 servers all rebooted, the second of their return had 918,000 requests, where it had 681,000, and no packet was dropped. The scenario passed 300 fresh seeds of 300. No rate
can rule out a host that is unlucky in every try, and the chance grows with the flood.

Tests: `flood_onset`, `flood-at-another-seed`, and `Polling.HostsThatGetNoReplyBackOffOnlyOnceTheyHavePassedThePromise`.
