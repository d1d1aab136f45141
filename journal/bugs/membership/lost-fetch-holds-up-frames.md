# A lost fetch held frames up

Found by a model that reviewed [the rules for the steerer's traffic](../../the-steerers-load.md), which brought it. It was in no release.

**Cause.** A follower takes no frame while it fetches a configuration, and it repeated a lost request only after `takeover_ms`. So on lossy links, each change of the register could stop the frames.

We rebooted one of four servers, 60 times for each cell. Cells are the median and the worst, in ms.

| loss | repeat after | until it is seated | longest gap between frames |
| --- | --- | --- | --- |
| 5% | `takeover_ms` | 50, 549 | 112, 548 |
| | a heartbeat | 50, 273 | 112, 175 |
| 15% | `takeover_ms` | 298, 1,299 | 250, 626 |
| | a heartbeat | 113, 348 | 113, 300 |
| 30% | `takeover_ms` | 661, 2,548 | 500, 1,798 |
| | a heartbeat | 348, 861 | 238, 488 |

**Fix.** It repeats after a heartbeat again, as 0.6.0 does.

**Cost.** Far followers ask up to four times for one datagram. In two seeds of `steerers-load`, the busiest server's busiest second went from 7,200 and 7,000 packets to 7,900 and 7,800. No election came of it.

**A second stall.** A follower that had part of a whole configuration asked a new steerer for the rest. If that one could send the differences, they ended before the piece that was asked for,
so it sent nothing, and the follower began again after a second. Such a request now gets the rest of the whole.

Tests: `Fetch.*`.
