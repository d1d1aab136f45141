# A forked child inherited a remote handle's tries

Suspected by a model that read the code, and then shown by a test.

A remote read waits for three tries before it goes on without a silent seed, which may be the only one that could show the others to be strays. Short reads share their tries, and listen on each other's ports.
A forked child inherited the count, but not the ports. After two tries by its parent, it asked once and went on. No wrong span was produced in the test, which has no strays.

**Rule: a try counts only for a process that can hear its reply.** The handle's state names its process, and a child that finds tries under way begins them again.

**Cost.** Such a child's first read waits up to 120 ms longer.

Test: `Remote.AForkedChildGivesASilentSeedAllItsTriesAgain`.
