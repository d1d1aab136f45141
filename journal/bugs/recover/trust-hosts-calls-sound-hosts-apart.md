# `recover --trust-hosts` said that two sound hosts disagree

Found by a tester of the commands, a model. The two hosts asked different servers, and none steered. [Holding back the order](word-outlasts-recovers-timeout.md) made it happen on every prompt try.

**Cause.** Each server reports its hosts' times as of its answer. The candidate compared its own, of the present, with one that was up to four times `takeover_ms` old.

**Fix.** A candidate or steerer ages those times by how long ago the answer came. Its way through the network is still not counted, which matters only at a `refuse_ms` under half of that.

**Tests.** The cases `trust_hosts_calls_sound_hosts_apart` and `prompt_trust_hosts_is_refused`, and `Word.ThatTheHostsAreRightIsSoonTakenThoughTheyAskDifferentServers`.
