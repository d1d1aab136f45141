# Jitter restores a disproved floor

Found by a tester of the last fixes to floors and commands, a model. With a floor that was too high and 8 ms of jitter, 15 of 32 sound hosts used it again after they had disproved it,
and read up to 3.7 ms out of order. In 0.3.0, 28 of 32 did.

**Cause.** Three exchanges with [the mark of lost time](disproved-floor-is-used-again.md) restored the floor. Once the way back is quicker, any request that jitter delays shows that mark.

**Rule: on trial, the quickest request and the quickest reply must not beat the floor, even if they belong to different exchanges.** Jitter only delays packets. It seldom
spares both ways of one exchange, but soon spares each way of some. To give that time, it takes 24 marks to restore the floor. An exact one, which is as large both ways and
as in the reply before, counts for eight, so a quiet path still needs only three of those. Only beats count against the floor, and 32 exchanges in a row with no mark end the trial.

Real agents on a made-up network, with a floor of 19 ms and 20 ms each way. Jitter is exponential, and given by its mean each way:

| | before | now |
| --- | --- | --- |
| hosts of 1,000 that restore a wrong floor: way back 17 ms, jitter 0.7 ms | 130 | 0 |
| way back 14 or 17 ms, jitter 3 ms | 133, 195 | 0, 0 |
| true floors lost by freezes of 4 or 9 ms, jitter 0.7 ms | 1 in 8,524 | 0 in 7,421 |
| jitter 3 ms | 1 in 5,439 | 1 in 4,682 |
| median time to restore it after 9 ms, at a jitter of 0.1, 0.7 and 3 ms | 0.4, 0.4, 0.3 s | 0.4, 0.9, 2.3 s |

`FloorTrial` alone, in ten such scenes of 40,000 trials, restored at most 0.03% of the wrong floors, and before up to 27%.

**What failed.** Counting a request that was as quick as before against the floor left 0.8% by itself. Beside the present rule it added nothing, and lost up to 4% of true floors, as the
earlier request may have been late. Calling a mark exact without comparing it to the reply before left 0.05% in the case's scene.

**Cost.** On a path with jitter, a host that is frozen in an exchange is wide for about 3 s. Drift hides the mark with time, so a host polls at the default rate during a trial, whatever its `poll_ms`.
A remote reader can't, so one that reads seldom on such a path is more likely to stay without its floor.

**What stays.** The test is one of odds, as those figures show. No test can be certain, since a freeze and enough luck give the same readings.

**Two leads that were no bugs, by reading.** A server's new oscillator already starts its link afresh, and gives no evidence. And a wrong floor can make a host see a false jump, but not
one that excuses a beat: the first beat drops the spans and samples that rested on the floor, and none is used on trial. A span that was set aside is contradicted only if the floor is over a whole round trip, and then beats go on.

Tests: `jitter_restores_disproved_floor`, `Trial.JitterDoesNotPassForTheMark`, `Trial.NorDoesItHideThatOfAFreeze` and `Sites.AHostWithALongPoll*`.
