# A host held back its first span in a narrower scope for too long

Found by the swarm, at seed 71010588. A rebooted host refused its region's reads 3 s after the last fault.

**Cause.** One of its two servers had come back wide, which the host took for queues. It held back its first span for 1.5 s, and those of its narrower scopes for a second more. That
left half a second for the servers to get their time, and they took 0.9.

**Rule: the two waits last 1.5 s together.** The cost: after a queued start, a first span in a narrower scope may rest on a late packet.

Of 40 seeds of this file, 19 failed before and none after. Test: the file.
