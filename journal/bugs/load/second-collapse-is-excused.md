# A second fall of the capacity was excused for good

The model that wrote the rule suspected it, and another model showed it in a unit test. A network carries 8,000 requests a second, and then 2,000 while the server's first cut is still on trial.
The server ended with no pace at all, and hosts that lost 80% of their requests for as long as the test ran. It came with [judging cuts as experiments](../../keeping-the-capacity.md).

**Causes.** The server took few arrivals for a low load, though losses were why they were few. So it blamed the path, and took the cut back.
It then tolerated half as much loss again, and 53% thus excused 80%, which is over twice the load.

**Fix.** If hosts sent as much as had got through before, the server cuts afresh. And the rise that it tolerates is a share of what was not lost.

**What is left.** Of 26 delays between the two falls, from 0.3 to 7.8 s, 24 now end well, and 22 do with the second rule alone.
At 2.7 s the server still names no pace, and at 3.0 s its hosts fill 72% of the network. The missing rule is probably that losses which rise with the load are never excused.

Test: `Crowd.IsSlowedFurtherIfTheNetworkCarriesLessStillWhileACutIsOnTrial`, with four delays at which it failed without one rule or both.
