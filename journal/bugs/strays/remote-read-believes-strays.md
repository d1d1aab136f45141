# Overlapping remote reads believed replaced servers

Found by a tester of the library, a model. Replaced servers came back on old disks and began an era. A handle that knew
of the change refused them, until two threads read at once. It then alternated between two eras.

A handle kept up to 16 sessions, and another set for UTC. Each had its own memory, and a new one began blank at the
seeds.

A handle now has one memory. Each read works on a copy. Of reads that overlap, the one that has heard of the
later change or era is kept, or else [the one that got further](../library/timed-out-reads-starve-shared-handle.md). Each read pays for that copy, under a lock that a forked child may take over.

`Remote.EveryReadOfAHandleKnowsTheServersThatAnEarlierOneFound`, `Remote.ACopyLagsOneThatHasHeardOfAChange` and the case
`remote_read_believes_strays` show it.
