# Every scope waited out one site's slow wall clocks

Found by a model that read the code. One site's wall clocks were an hour slow, and booted right after a power cut. The new era had the right date, yet no scope had time for that hour.

A scope waited for as long as the era's lead over the wall clocks was less than the last era's. Both leads were medians over the anchors, while the date goes by a majority of all servers.

| option | verdict |
| --- | --- |
| Skip that wait where the voters remember their frames | After a power cut they don't |
| Measure both leads by the majority | A new era keeps that lead by construction, so this is always about zero |
| **Delete it** | Chosen. No test had ever needed it |

So [the assumption on lost floors](../../../spec/leases.md#what-it-assumes) speaks of the cluster's present time. That also ends the reported ways to lose the wait.

**Test.** `slow-wall-clocks-of-one-site-are-mended`.
