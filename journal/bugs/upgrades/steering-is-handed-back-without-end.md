# Upgraded servers handed the steering to a server of 0.6.0 without end

A tester of the operator's tools, a model, found both on real processes.

| what showed | cause | fix |
| --- | --- | --- |
| Beside a last old server 280 ms away, there were 45 takeovers in 45 s, and no site had a frame. | The others stood 250 ms after the resignation, before its pre-vote could arrive. | Below level 5 they give it a second. After a failure the next try waits 2 s. |
| The same, with 75% loss. | It answered, so the level could not rise, but it could not steer. | The level rises once upgraded servers are a majority, and have steered for 6 s with no frame from 0.6.0. |
| `member remove` of the last old server caused up to 1,212 takeovers. | It resigned to be removed, and its successor handed the steering straight back. | A steerer that has resigned gets it back only after a second, and none does while its removal is asked for. |

`quorum/rise.h` has the rule. [The options](../../an-old-server-that-cannot-steer.md) are in the journal.

**Tests.** `far_old_server_starves_every_site`, `lossy_old_server_lets_the_level_rise`, `last_old_server_cannot_be_removed`, `from_0_6_0_beside_troubled_servers` and `FeatureLevel.*`.
