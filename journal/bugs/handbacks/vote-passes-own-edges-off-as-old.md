# A vote passed the server's own edges off as old ones

Swarm seed 820000398 found it before release 0.7.0. [Covering dissent](../../dissent-among-near-hosts.md) had brought it in.

An anchor rebooted during a cut and a change of members. It took the time from a peer, and then counted its near hosts. Its span ended up to 1.6 ms too low, in 13 of 60 seeds of that scenario.

**Cause.** In place of the far hosts' vote, the count took the server's own span, and cut the near hosts' result down to it. Those edges came from new frames, but the result had the basis of the hosts' older spans.
The server reported new edges with an old basis, and the steerer took credit for a gap in steering that never was.

**Rule: each edge of a vote's result is a host's.** The server's own span only says which dissenters are worth covering. None of the 60 seeds is wrong now.

Test: `vote-passes-own-edges-off-as-old`.
