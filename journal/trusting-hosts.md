# How far a server trusts its hosts

## The problem

After every server reboots, only hosts know the time. The first version took the median of 15 of them,
told apart by an id that each chose itself, and threw all away on seeing a higher era. So one packet
evicted the honest hosts, one process could be all 15, and the era that it made up spread to a running
cluster through the next frame. We found this by reading the code, not by a failure.

## Who votes

| unit | why not, or why |
| --- | --- |
| key | A site's hosts usually share one, so one wild host with its own key would tie with thousands |
| address and port | One process opens as many as it likes |
| **IP address, and 15 for each key** | Chosen. Ports share their address's vote, so hosts behind one address still outvote each other |

An honest host needs two rounds to give an echo, and may have backed off to 600 ms. The old wait of 1 s
could thus end with only the first host counted. A server now waits for hosts that it has heard.

## What the frames can veto

A span holds every valid T, and those part at the rate limits once frames end. So a span minutes after the
last saved horizon must be tens of milliseconds wide. We hoped to apply that after a full reboot, where it
matters most. It can't be: an old disk looks like a good one, and the hosts of such a cluster are right. The
upper bound and the era are therefore checked only while no frame can be missing. The lower bound always is.

Votes are counted first and the result is vetoed, rather than each handback. Otherwise a server with an old
frame would discard the honest majority, and keep the one stale host that agrees with it.

## What we left in

Hosts may still narrow the span that other sites give a rebooted site. Without that, the site takes 12 to
42 s to get under 5 ms in the design's model. The harm is bounded by the other sites' span.

The swarm showed two ways in which distrust cost minutes:

- One clock of every server jumped, and left them a readable span of 130 ms. With three hosts for five
  servers none heard three, and after 5 s they stopped asking. Such a server now settles for fewer, as one with no
  span does, and asks until it is narrow.
- Five far hosts outvoted three near ones, and the median was a round trip too wide. Three hosts of the
  server's own site may now narrow what all say, but not overrule it.

## Fewer than three

A lone host was the last resort, and one whose clocks had jumped an hour set the time for all. The frames can't veto
that: to the host an hour has passed, and its span is duly wide. The only other clock that ran through the reboot is the
servers' wall clock, so it has to [bear the host out](the-wait-for-an-era.md#the-floor-and-stamps-as-dates).

| option | outcome |
| --- | --- |
| Take the outer edges of the host and the wall clock | Not built. A wall clock that comes back 0.4 s off would leave 200 ms of half-width, and 20 minutes of slewing. Waiting for it to be corrected is quicker. |
| **Require an overlap, within 100 ms** | Built. A lone host that jumped by less is still believed. |
| Count three hosts at each server | Failed in the audit: four sites with one host each and stepped wall clocks waited for a new era. The steerer now pools what the servers hear. |

With `--trust-hosts` and two hosts a minute apart, the median was their outer edges. That looked harmless, since nobody can
read them. But a new host took them and handed them back, and so tied with the sound host after the wrong one had gone. Such a tie now gives
nothing. The word is refused as well: left standing, it would pass to whichever host answered during the other's next silence.

A lone *server* that jumped while its two peers rebooted did the same through the hosts: each yielded to it within 0.3 s,
and handed its time on. A host now keeps the outer edges against a lone server, and hands back its own span.

A site that rebooted stayed 8 ms wide for 22 s, although its hosts held the proof. They dropped their old span at the first
answer from home, some 30 ms after the boot, and the vote came later. They now keep it.

That older span then hid two things, and the swarm found both as wrong answers: that the host could still be read, and that
frames had run past an old disk's horizon. A request now shows the present span beside it.

A rebooted server asked its hosts only if it was 0.5 ms too wide, which a site's own scope never is. Asking whenever it was twice
too wide, for the usual 5 s, gave wrong spans in 2 of 2,500 seeds: in a site of two servers a liar had drawn the hosts along, and they
brought its time to the sound one. So that lower bar holds only for the first vote, when the hosts' spans are still the old ones.
