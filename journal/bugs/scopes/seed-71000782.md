# A host with a long poll was slow to find its site again

Found by the swarm, at seed 71000782. A host refused its site's reads 3 s after that site's only server was back.

**Cause.** A host that uses another site probes its silent home in every third round. With `poll_ms = 400` that left two tries in the 3 s, and both were lost.

**Rule: the probes come about 600 ms apart, or in every round if those are longer.** Enough losses in a row can still do the same.

Of 400 seeds of this file, 2 failed in 0.3.0 and none now, which alone proves little. Test: `Sites.ALongPollDoesNotSlowTheProbesOfASilentHome`.
