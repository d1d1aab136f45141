# A challenge silenced the one sound host

A model found it while reviewing [the rule on dissent](../../dissent-among-near-hosts.md), with 300 simulated reboots of all servers in which some near hosts jumped alike and the servers came back up to 3 s apart.
The servers were wrong in 15 of them, by 0.1 to 7 ms.

The first server to count covered both sides, and challenged the lone dissenter, which was the sound host. The hosts that had jumped kept their narrow spans. The next count heard only those, and believed them.

**Causes.** The dissenter lost its old vote in three ways.

| how | rule |
| --- | --- |
| It dropped the vote for any server with no time, such as one that is no anchor and counts 0.4 s later. | It drops the vote only when its challenger has lost the time. |
| A second challenge came before it had a span again, and replaced the old vote with nothing. | A challenge keeps any old vote that there is. |
| The old vote ends once news is as narrow, and the server was still counting then. | After a count that leads to a challenge, no later count narrows that server's span. |

The first was there for [the operator's word](word-takes-a-challenged-hosts-old-span.md). The server now sees to that itself. A request shows what the host reads, and if that reaches beyond its vote,
a count under the word widens the host's spans by the largest jump that the two allow. That also covers agents of 0.6.0, which never drop the vote.

**What stays.** Five of the 300 are still wrong. In one, a server counted before the sound host had asked it. In four, another site's servers had the time first, so a late server heard only near hosts, and most of those were wrong. The assumptions name both.

Tests: `Scenarios.AChallengeDoesNotSilenceTheOneSoundHost`, `HandingBack.AnOperatorsWordIsOfWhatAChallengedHostReads`.
