# A host that had polled fast was listed as silent

Found by a tester of this release's fixes, a model. [The fix for long polls](../handbacks/long-poll-never-hands-back.md) caused it.

While a host polled fast for a server in need, its card named that poll. Back at 40 s, it was then listed as silent. A host now always reports the poll that is set.

Tests: `fast_poll_makes_hosts_silent`, and `Polling.AHostWithALongPollAsksEveryServerOftenWhileTheyWantItsTime`.
