# A site whose servers came back late believed its near hosts

A model [found it in a review](challenge-silences-the-dissenter.md), and said that one more field would decide it. All servers reboot, and most hosts of one site jump alike by a few milliseconds. If that site's servers returned after the others, they took the wrong time in its own scope, and sound hosts read out of order.

**Cause.** A server [covers dissent](../../dissent-among-near-hosts.md) if the near hosts may be few of those that had a say. It judged that by whether the first far server to reply had the time. One that had just got it from a vote looked like one that never lost it.

**Rule: servers pass on how long ago one of them took its first span from a vote** (`PollReply::voted_ago`). Until hosts' spans from before that vote have become unreadable, which takes 12 minutes, every server takes the near hosts for a minority.
The reply that gives a server the time also tells it of the vote, so the two can't race. This replaces the test of the first reply. A server of 0.6.0 tells of no vote, so its peers then count as 0.6.0 did.

**A second cause.** A challenged host kept its old vote in a scope only once it had a new span there. It gets the cluster's from another site at once, but its own site's only after two servers have counted. So the first server's challenge took the dissent from the second's count.
The old vote now stands as soon as the host reads the cluster's time, by which [an operator's word](word-takes-a-challenged-hosts-old-span.md) weighs it.

**A third.** A server that had the cluster's time from afar counted its site's after 0.8 s. Hosts that had left for the other site look home only every third round, so the sound one often came too late.
Such a server now waits 1.5 s, as one with no time does. Waiting only for hosts that had asked once changed nothing, since the missing host had not asked at all.

We drew 300 runs with 4 to 12 near hosts, of which most jump by 3 to 7 ms, and servers that are down for 0.5 to 7 s. Another 24 had three of four hosts jump, beside a near site that is back 1.5 or 2.5 s sooner.

| runs with a wrong span | of the first 100 | of all 300 | of the 24 |
| --- | --- | --- | --- |
| before | 15 | 60 | not run |
| with the field | 4 | not run | 8 |
| and the old vote | 2 | 4 | 6 |
| and the wait | 0 | 2 | 1 |

In the three that are left, the one sound host was missing from a server's count, when we last traced them. The assumptions name that.

**Not chosen.** Sending the age of the peer's oscillator, to compare with the start of this site's outage. A rebooted server doesn't know that start, and the hosts' bases stop showing it once the site's first server is pinned.

**Cost.** For 12 minutes after a reboot of all servers, a site that reboots again holds any shifted host's span, as it did the first time. At feature level 4, such a site with under 60 hosts gets its own scope back 0.7 s later.

Test: `Scenarios.NearHostsThatJumpedAlikeLoseWheneverTheirServersReturn`.
