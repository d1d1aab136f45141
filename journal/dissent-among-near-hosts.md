# Dissent among near hosts

## The problem

After all servers reboot, the hosts of a server's own site narrow what the far hosts say. Most of them could [outvote the sound ones](bugs/handbacks/nearly-all-near-hosts-set-the-time.md)
if those were under three, or under a third, although most of all hosts were sound. No server can tell which side is wrong. But it can cover both.

## Which hosts dissent

The scenario `all-servers-reboot-unattended` has no wrong host, and must be narrow again within 290 s.

| the result holds | five of seven frozen | six of seven | that scenario |
| --- | --- | --- | --- |
| a third of the near hosts, and at least three (0.6.0) | 3.5 ms out of order | 3.5 ms | passes |
| the second outermost edge, for two dissenters as the study proposed | in order | 3.5 ms | 290.8 s |
| every near host | in order | in order | 294.9 s |
| **a third as before, and any host that is shifted** | in order | in order | passes |

The two middle rules pay for the drift between sound hosts in every reboot, and one stale host would set a whole site's width.
A host is *shifted* if both its edges lie to one side of the median's, by more than two sound oscillators can have parted since its last frame. A late packet or a stale span moves no inner edge, and so doesn't count.
We didn't ask for a contradiction, since [wide spans overlap](bugs/handbacks/few-near-hosts-set-the-site-scope.md) although one side is frozen.

One wild host must not make a site unreadable. So a shifted host counts only as far as the cluster's time allows it, and not at all in a scope that has no such bound.

## Later counts

With 99 hosts in each of two sites, the first form was still 3.6 ms out of order. The first count covered both sides. The far hosts then stopped asking, the near ones were all that the next count heard, and a server keeps the best edges of all counts.
Their silence had counted as there being no far hosts.

Keeping the far sample for later counts mended three servers a site, but not eight: a server that is no anchor never hears far hosts. So now a server that began without time takes its own span for the far hosts' vote,
and the near hosts for a minority. It did that unless the first server of another site to reply still had the time. Servers now [tell each other of a vote](bugs/handbacks/late-site-believes-its-near-hosts.md) instead.

## Challenging both sides

Covered spans hide the wrong hosts from their own syncs. With no challenge they stay wrong until drift covers the error, and report no window. Before, a few wild hosts were set right at once.
Challenging only the minority would be right for those, and spare the sound majority. But it would leave a frozen majority wrong, and a wrong read ranks above a wide one.
So the server challenges every host of its site whose span misses either side. The test is on the span, since it knows only a sample of the hosts by name.

A server whose own counter runs wild sees shifted hosts too. In one seed it was one of a site's two servers, its challenge took the hosts' spans, and nothing was left to show which server lied, so reads were refused.
A host now ignores a challenger whose span contradicts its own. A liar whose span still overlaps could make sound hosts widen and report a window, until [they also ignored it while others test them](bugs/windows/one-liar-challenges-sound-hosts.md).

| five of seven hosts lose 5 ms | 0.6.0 | now |
| --- | --- | --- |
| sound hosts | 3.5 ms out of order | in order, with a window |
| the site's half-width after the vote | 0.8 ms | 3.3 ms, falling by 0.15 ms a second |

Our first form did that for a lone dissenter too. One seed in 1,200 of the swarm then had sound hosts widen and report windows, for one wild host. So a lone dissenter is covered, and only it is challenged.
If it was the one sound host, the others stay wrong until drift covers that, and [their margins](margins-for-silences.md) cover their stamps.

The same width is paid if one or two hosts jump and all others are sound. It takes a reboot of all servers, hosts in other sites, and an error that those can't show.
Swarm seeds 831000112 and 831001572 fail by that width, and pass on 0.6.0. In the second, one near host of five jumps 25 ms, and its site starts at 15 ms and not 7.7. The servers would hear the same had the other four jumped back.

## What can't be decided

**No sound near host is heard.** In one run all seven lose 5 ms. In the other nobody does, the outage is 5 ms shorter, and far packets take 5 ms longer one way and less the other. The servers hear the same.
Covering the first leaves every site as wide as its far hosts after every reboot, and gives a site's own scope no source at all.

**The shift is within drift.** In one run six hosts lose 0.2 ms for each second of the outage. In the other their oscillators are at one bound, and the seventh's at the other. To cover it is the third row above.

**Another site's servers kept the time.** Their hosts then don't ask, so the near hosts are all that is heard. Nine of twelve that lose 20 ms look like three that gain it.
`three_wrong_hosts_of_twelve_stay_wrong` requires a narrow site in the second run, so the majority wins.

In the first and the last, most of the hosts that could show the error are wrong alike, which the assumptions already name.

### A second model tried to refute these

- **No sound near host** stands: the servers get the same packets in both runs.
- **The shift within drift** stands as a price. The third row of the first table is safe in both runs.
- **Another site's servers kept the time** stands as a price. But **one site's servers coming back late** can be decided. The earlier servers know that their time came from a vote, and could say so in their replies to peers.
  [That is now built](bugs/handbacks/late-site-believes-its-near-hosts.md).
- **Three hosts that jump as the servers' wall clocks step** can be covered only by challenging all hosts after every true freeze, and leaving them as wide as the step. With the widths that the cases of freezes require, it stands.
