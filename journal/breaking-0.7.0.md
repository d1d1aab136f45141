# Breaking 0.7.0

[The first attack on leases](leases-attacked.md) left five parts hardly examined: carrying a scope into a new era, handing leases back, the step from 0.6.0, the new pacing, and the operator's words.
A model that had written none of the code read them at 46b849f7, and played each suspicion. This entry says what that found. [The bugs](bugs/README.md) have the mends.

## What broke

| | result | 0.6.0 |
| --- | --- | --- |
| 1. The count of leases ignores a challenge | two sound hosts read out of order, at 6 of 6 seeds. The servers are 6 to 7 ms wrong | wrong by 0.9 ms, in the cluster's scope |
| 2. Hosts that the server's own span refutes still set its lease | reads 95 ms out of order | right |
| 3. One wide span raises a scope's floor | the site has no time in the next era, for as long as a wall clock once stepped | right |
| 4. The setback goes by the anchors' wall clocks | every scope refuses in a new era, for as long as one site's clocks had been slow | right |
| 5. An era's first pins go by the anchors' wall clocks | the era leads the date by a day, though six of nine clocks are right | the same |
| 6. `recover` doesn't hear of leases | `--no-host-survived` is taken while hosts read on | not played |
| 7. A forward wall step ends a lease's reads | a step of 20 ms widens a host to 18.5 ms, where 10.1 is allowed | has no leases |

**1.** A site has leases when all servers reboot, and four of its six hosts jump by 12 ms. The first count holds the one sound host that it hears, and challenges it. That host then drops its lease, and votes with its wide base span.
Base spans are not counted again after a challenge, but leases were, a second later.

**2.** A cut heals during the vote, so the servers have the cluster's time from their peers. The base count then gives nothing in any scope. The count of leases treats each scope by itself, and went on.
All the hosts that those servers heard were wrong, so this is beyond the assumptions. But the same run without leases is right.

**3.** A server that covers a wall step of an hour has a span that wide. A resume bounds lost frames by the highest upper edge, and cuts that short only if two servers bear out a lower one.
The horizon that results does no visible harm for the rest of the era. But the voters save it as their floor. This failed most often: 15 of 203 random runs with such steps ended refused, though one of those only waited out an ordinary floor.

**4 and 5.** The era's date is decided by a majority of servers, and these two took the median of the anchors. Each site has about as many anchors, however many servers it has.

**6.** The servers looked for a readable span only among a host's base spans. The way in is natural: an operator reboots every host as told, and they get their site's time again at once. I got no wrong order from it.

## The first mends, attacked

With the first mend of 1 and 2, a server's span was wrong in 10 of 500 fresh runs in which most of a site's hosts jump. Before, it was 4 of 123, so those figures alone show no gain. The causes below come from reading, and all ten runs were still wrong at 9cf03022.

| runs | what happens |
| --- | --- |
| 5 | A peer counts in the 0.2 s in which the challenged host has no span. It then hands back its old lease without a span of the cluster, and so its dissent isn't heard. |
| 1 | The count of leases begins only once a host has offered one, and can miss the other sites' hosts. |
| 4 | The challenger reboots, which ends the sound host's old vote, while the hosts that jumped read on inside the wide span. One of these needs no leases, and 0.6.0 is wrong there too. |

With the mend of 3, none of 200 fresh runs with wall steps ended refused. The mend of 4 deletes most of the setback, and carries the time at which a scope was near into an era that a word begins.
That held in 218 runs with up to three power cuts of a strayed site, and a true word after each. The word of 6 was still taken at 9cf03022.

## What held

| part | what was tried | result |
| --- | --- | --- |
| carrying a scope into a new era | 312 random runs. A site or region leads the new era by up to 48 s, or lags by up to 40. Up to six faults fall around the heal: its steerer dies, it splits or loses power, hosts survive unheard, the cluster has a gap or another era | no wrong span. Ten waited out a floor past the run's end, and all read within 45 s more |
| hosts late in a cut | 1,200 random runs with a liar, reboots, freezes, wall steps, lapsed leases and stopped agents | find 7, in eight. Four more stepped a frozen host's wall clock back, which hides the freeze and is beyond the assumptions |
| all of a site's hosts jump far | 150 random runs, with servers that return one by one | find 2, in one |
| the step from 0.6.0 | 28 runs of real processes, at levels 3 and 4. In some, one site stays on 0.6.0, stopped or off. Within 4 s of the step a site or all servers restart, lose their notes and pages, or go back to disks from before it | no read out of order, and 27 had every scope within 64 s. The other lost a site's disks at level 4, for which the manual gives 17 minutes; it was watched for 41 s |

The real processes shared one clock, so no scope could stray from another, and those runs say little about order. Their cuts were stopped processes. No bug was planted to see what the random runs can catch.

These held by reading alone:

- A late birth, of either kind, fits the line that its scope goes on with. A rival of the old era needs a live lease, and so continues the same line.
- A conversion on a host that has missed a resume holds both lines, since its base span does.
- A tie bounds all of level 4's earlier pins, since it goes by the far edges.
- A lapsed lease serves only voters that remember, and those can't have missed a resume.

I read how hosts find a site and whom they trust, and found nothing. I played no scenario for that, nor for `--since-majority`, and didn't read the servers' capacity or the pool.

## Wrong guesses

- I expected the carry to break, since it is only argued. It held, and both wrong orders came from the second count of hosts, which lacked rules that the first had learnt one bug at a time.
- Seven of the first eleven wrong runs looked like faults of the servers. They were the jumped hosts' own reads, inside a span that rightly held both sides. The judge reports only its first failure, so sort those by whose span it is.
- I looked for harm from a wall step at the step. It came an era later.
