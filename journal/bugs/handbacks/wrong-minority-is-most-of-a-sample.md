# A wrong minority is most of a sample

Found by the model that wrote a case for exactly half of the hosts being wrong (K27). With up to 60 hosts that was right in all 60 runs, since the servers hear them all, and each edge needs more than half.
With 200 it was not, nor with 40% wrong: a server counts the first 60 that ask, and the wrong ones can be most of those. Sound hosts then read 50 ms out of order.

**Rule.** If a quarter of a full sample takes each of two sides, the server takes no time from it, and hears up to 240.

Simulated reboots of three servers in which sound hosts read out of order:

| hosts | wrong alike | runs | before | after |
| --- | --- | --- | --- | --- |
| 200 | 30% | 30 | 0 | 0 |
| 200 | 40% | 60 | 16 | 0 |
| 200 | 50% | 60 | 45 | 0 |
| 600 | 45% | 60 | 11 | 0 |
| 2,000 | 40% | 30 | 2 | 0 |
| 400 | 50% | 30 | 12 | 3 |

**Cost.** One more count, of up to about a second, where a sample is split. Other reboots are as before.

To cover both sides instead was not built. The wrong hosts would [stay wrong](three-wrong-hosts-of-twelve-stay-wrong.md), where most counts now outvote them.

**What stays open.** No sample tells 49% from 51%, and a server can't know that it has heard all hosts. So the assumption is still about those that it hears.

Tests: `wrong-minority-is-most-of-a-sample`, `half-of-the-hosts-jump-alike` and `HandingBack.ASampleThatIsSplit*`. `half-of-many-hosts-wrong-alike-hand-back` may fail.
