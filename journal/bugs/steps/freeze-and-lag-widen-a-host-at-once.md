# A host widens at once after its servers freeze and lag

**Open.** Found by the swarm, at seed 710002329. A site's servers are frozen for 26 ms, and lag. A host's half-width goes from 0.76 to 13.7 ms in one instant, which drift doesn't explain. No read is out of order.

**Cause.** None is recorded.

**Test.** The open case `freeze-and-lag-widen-a-host-at-once`.
