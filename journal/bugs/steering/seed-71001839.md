# A lag left 35 hosts paced to one round in 1.5 s

Found by the swarm, at seed 71001839. A host was 3.1 ms wide 3 s after a lag had ended, where 3 was allowed.

**Cause.** Ten of twelve servers died, and one of the rest lagged. The hosts' burst of requests and their long round trips looked like a queue, so both servers began a pace, and kept it
at up to 1.8 s while the round trips stayed long. A host believes a much shorter round trip only after some rounds, and those then took over 3 s.

**Rule: the pace ends if the hosts could fill no queue even at their usual poll,** which is taken as a quarter of the rate that can begin one.

The seed had come to pass by chance, and 399 others of its file passed in 0.3.0 too. Test: `Congestion.HostsTooFewToFillAQueueAreNotSlowedForLong`.
