# Jitter restores a disproved floor

Found by a tester of the last fixes to floors and commands, a model. With a floor that was too high and 8 ms of jitter, 15 of 32 sound hosts used it again after they had disproved it,
and read up to 3.7 ms out of order. In 0.3.0, 28 of 32 did.

**Cause.** Three exchanges with [the mark of lost time](bug-disproved-floor-is-used-again.md) restored the floor. Once the way back is quicker, any request that jitter delays shows that mark.

**Rule: on trial, the quickest request and the quickest reply must not beat the floor, even if they belong to different exchanges.** Jitter only delays packets. It seldom
spares both ways of one exchange, but soon spares each way of some. To give that time, it takes 24 marks to restore the floor. An exact one, which is as large both ways and
as in the reply before, counts for eight, so a quiet path still needs only three of those. A late reply no longer counts against the floor.

`FloorTrial` alone, on a made-up network with a floor of 19 ms and 20 ms each way, in up to 40,000 trials a row:

| | before | now |
| --- | --- | --- |
| wrong floor restored: way back 14 ms, jitter 8 ms | 27% | 0 |
| way back 17 ms, jitter 8 ms | 3.5% | 0.03% |
| way back 17 ms, jitter 2 ms | 24% | 0.005% |
| true floor lost: freeze of 9 ms, jitter up to 8 ms | 0 | 0 |
| freeze of 4 ms, jitter with a mean of 2.7 ms and a long tail | 0 | 0.09% |
| median exchanges to restore it after 9 ms, at a jitter of 0.1, 2 and 8 ms | 3, 3, 3 | 5, 18, 26 |

**What failed.** Only counting a quick request against the floor left 0.8% in the first row. Calling a mark exact without comparing it to the reply before left 0.05%.

**Cost.** On a path with jitter, a host that is frozen in an exchange is wide for about 3 s. Drift hides the mark with time, so a host polls at the default rate during a trial, whatever its `poll_ms`.
A remote reader can't, so one that reads seldom on such a path is more likely to stay without its floor.

**What stays.** The test is one of odds, as the table shows. No test can be certain, since a freeze and enough luck give the same readings.

**Two leads that were no bugs, by reading.** A server's new oscillator already starts its link afresh, and gives no evidence. And a wrong floor can make a host see a false jump, but not
one that excuses a beat: the first beat drops the spans and samples that rested on the floor, and none is used on trial. A span that was set aside is contradicted only if the floor is over a whole round trip, and then beats go on.

Tests: `jitter_restores_disproved_floor`, `Trial.JitterDoesNotPassForTheMark`, `Trial.NorDoesItHideThatOfAFreeze` and `Sites.AHostWithALongPoll*`.
