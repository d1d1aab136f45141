# One agent that kept restarting held up `recover` for good

A lead of a tester, a model, that another model ran. Two of three servers were lost, and one host's agent restarted every second. `recover` exited 3.

**Cause.** The servers listen until every host that they hear has looked elsewhere for frames. That takes six rounds, and each new agent begins again.

**Fix.** A host prolongs the listening only while it, or the server, has had a frame within 60 of its rounds: 36 s by default, and ten times what a search takes.
An agent that ran through that time has long ended its search, so only one that restarted counts for less. A host with no span never counted.

A limit from the start of the watch alone would be wrong. For 10 s after `takeover_ms` is lowered from 5000, the horizon hardly moves, so no frame looks new to
`HostClaim::ahead`. Only this listening then keeps `recover` from ousting a working majority.

**Cost.** An agent that restarts so often can't show a steerer that it never gets to find.

**Tests.** The cases `restarting_agent_stalls_recover` and `recover_after_shorter_takeover`, which passed before too, and `Word.ThatTheOthersAreDownOutwaitsASearchThatNeverEndsUnlessTheHostHasFrames`.
