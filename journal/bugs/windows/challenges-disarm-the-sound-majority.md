# Challenges disarm the sound majority

Found by a tester of [the challenges](jumped-host-hides-in-a-stepped-servers-span.md), a model. That fix caused it.

Three servers and three hosts of seven were frozen, and only the servers' wall clocks were set right. In about 1 run of 25, the cluster stayed 150 ms wide, and the frozen hosts stayed wrong.

**Cause.** A server challenges by the hosts that it has heard so far. A sound host that it challenged took the servers' wide span, and voted with that. Too few sound votes were left.

**Rule: a challenge changes what a host's programs read, and not its vote** (`KeptSpan::before_challenge`). The host hands back its old span until news contradicts that, or is as narrow.
The server goes on challenging that span, so the host heeds it again only once a server has a new oscillator.

**Not chosen.** Challenging nobody until all hosts are heard. No server knows when that is: in the scenario below one host is cut off for 3 s, which outlasts the wait.

| two hosts of five frozen with the servers | before | after |
| --- | --- | --- |
| they are wrong for | all 12.7 s that the run has left | 3.1 s, until the fifth host votes |
| they report a window | neither | both |

**Cost.** A challenge takes the place of a reply's UTC. So a challenged host gets no new UTC offset for as long as the servers ask for its span and find it ahead.

**What stays.** A sound host that is challenged is still as wide as the servers until the vote, and reports a window. `challenge-widens-sound-hosts` is expected to fail for that.

Tests: `Scenarios.ChallengedHostsStillOutvoteFrozenOnes`, which plays that scenario, and `challenges_disarm_the_sound_majority`.
