# A past lie kept a sound anchor from its pins

Found by the swarm, at seed 64017589. A site's scope kept losing its pins for a second, long after the last fault.

**Cause.** A server of another site had lied, and one link still held a message from then. The two ends contradicted each other in 134 frames, and the sound one was left out.

[The rule for seed 66006577](seed-66006577.md) mends it. Of 400 seeds of this file, 23 failed in 0.3.0 and none do now. Test: the file.
