# A run of lost packets with a long poll

Found by the swarm, at seed 71016598. It is chance, and nothing was changed: see [seed 66003070](../steering/seed-66003070.md).
