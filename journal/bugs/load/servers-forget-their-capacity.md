# Servers forgot their capacity, and slowed hosts for a late network

Found by models that studied the target of 250,000 hosts, and Harrowgate on busy cores.

Half of a full site's servers named no pace a few seconds after the hosts had started, and their interfaces stayed 90% busy. On a network that was late at any load, servers
slowed their hosts step by step to a round in 2 s. Hosts were up to three times as wide as need be. No read was wrong.

A server believed an overload only after three bad trials, and doubled the capacity every 2 s until then. It also set the capacity anew in every bad trial, from a load that
its last cut had lowered. **A cut is now [an experiment](../../keeping-the-capacity.md), which the server keeps or takes back by what the lower load does.**

The cost is one needless cut, of a second or two, when a network first turns late.

Tests: `late-network-is-no-full-server`, `Crowd.KeepsACapacityThatOnlyAQueueShowed` and `Crowd.IsSlowedOnceByANetworkThatIsLateOnAndOff`.
