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

## A second attack, on the mends

Another model that had written none of the code read every commit to the product and the lab from 46b849f7 to 13b64d35, and played its suspicions in the simulator. All three finds are in 46b849f7 too.

| | result | how it was found |
| --- | --- | --- |
| 8. A host whose lease has lapsed can't dissent | sound hosts read 14 to 18 ms out of order, at three of four seeds | by reading |
| 9. A fresh birth after a carry tells of no step | a scope's time steps by 100 s within one era, and sound hosts report a jump | by reading, and then in 2 of 164 random runs |
| 10. A steerer that has closed a scope's time goes on by lapsed spans of it | sound hosts read 40 s out of order | in 1 of 563 random runs, after the mend of 9 |

**8.** The count of leases put a lapsed lease in the place of the host's base span, and let it vote for any time. A first mend asked whether the lease was live as the request came. That was wrong in 2 of 62 runs, where it lapsed before the count. 4d2c3393 heeds any dissent among the base spans.

**9.** A scope that goes on into a new era makes leased pins under that era's number before its birth. If its leases lapse just then, it is born afresh. Only a resume and a blind frame raised the time since which it was unbroken. 2719462a raises it at such a birth.

**10.** The same state, under a new steerer with no frame of its own. It closes the old time, and an anchor's reply shows it the birth before its own copy of the permit has the pins. Its tokens still say that the voters remember, so lapsed spans serve it.
The mend of 9 made a steerer that has closed go on blind only if it had made a frame. With that condition taken out, on a trial copy, the run passes.

### What held

| part | what was tried | result |
| --- | --- | --- |
| the carry | 563 runs after the mend of 9, whose leases lapse before the birth, and 77 with the mend of 10, in which a steerer also changes at the birth | only find 10 |
| a carry into an era that a word begins (13b64d35) | 147 runs with a strayed site whose hosts have rebooted, and power cuts, gaps and pauses around the word | no wrong span |
| a dissenter whose lease lapses | 538 runs after 4d2c3393 | A server was wrong in 31. In 28 the jump was 5 ms or less, and the sound host's span had aged for seconds. In one the server didn't hear that host, and in two it rebooted again after the challenge. Only the run in which it wasn't heard was traced |
| `--down-for --since-majority` | 330 runs with a site that steers on alone, words for scopes, old disks and an unheard host | no wrong span |
| strays and pacing | 183 runs in which most of a site's servers are removed and run on with some hosts, under cuts, storms and caps | no wrong span |
| hosts late in a cut | 368 runs of the first attack's kind, at a70b3501 | One stepped a frozen host's wall clock back. In one a host leapt to its frozen servers' width, as at 46b849f7 |
| a named time that a running site then passes | ten runs | In order. Running servers carry the date, and a cut-off one must be named as down |
| a steerer that is carried after minutes with no frame | two runs | The site narrows again |

No bug was planted to see what these runs can catch. Nothing here ran on real processes or beside 0.6.0. `convert` and tokens were read, and checked only through the simulator's check of rates.

These held by reading alone:

- `backdated` rounds toward the longer wait, and a birth takes the second least lead of a site.
- A reply's `near_wider` bounds lost frames only in a resume, when every lease has lapsed.
- A host may keep a live lease into a new era, since no old name is born before the wait.
- A steerer's wait for voters that remember only delays a frame.

**A cost that is left.** A scope that is carried far from the new time is not near again for as long as the slew takes. If it lags, its floor would have cost nothing, but a power cut 30 days after its birth now costs 22 minutes. That is computed, not played.

### Wrong guesses

- The first attack's runs seldom met the carry. A bare majority that has rebooted elects nobody without `recover`, so in six that I traced the era began 9 to 71 s after the heal, or never. The faults were aimed at the heal. Check in a trace that a random run sets its scene.
- I took 236 clean runs to show that 9 was mended. Find 10 came in the next 327.
- I looked hardest at the time of nearness that a word carries, and found nothing there. Finds 9 and 10 both lie in the few seconds between a carry and its birth, which the model doesn't have.

## A third attack, on remote reads

Before the mend of [the remote read of an ended era](bugs/eras/remote-read-of-ended-era.md), 177 random runs carried scopes into new eras, with regions, changes of voters, gaps, second eras and replays. None showed a wrong span of a site or region.
Five hit the remote read's bug. Fifteen still refused at their end, and all of those passed when run 85 s longer.

A model that wrote none of the mend (ededfede) then attacked it on fresh seeds, at a refusal limit of 4 ms. It found no wrong answer.

| aim | runs | result |
| --- | --- | --- |
| remote reads in a cut-off site of 1 to 7 servers, with liars, pauses, lags, regions and new eras | 216 | All passed. The code before the mend fails 3 of the first 27 |
| the same carries as before | 96 | Eight refused at their end, and passed when run 85 s longer. One is the false alarm below |
| `recover --no-host-survived`, with remote reads | 302 with a carry, and 35 after every machine has rebooted | all passed |
| `--down-for`, before and after the mend | 28 | the same reports |
| carries, before and after the mend | 16 | The same verdicts. Hosts' refusals differ by 0.4% at most. Failed remote reads rose from 2,448 to 2,564 |

Of the 27 runs that were compared, seven refuse more remote reads, all in sites of four servers or more. In the one that was traced, the servers' spans were past the limit for the last 30 s.

**A false alarm is left in the simulator.** `World::on_served` moves each server's span 140 ms on for the check of delayed time, even past its lease's expiry, where no read can give it. A region that lagged by 40 s resumed 0.12 s after its lease had ended,
and the check held the old span against a host's read of the new time. Order held, and so did the check of undelayed time. Leaving out a leased span once the move takes it past its expiry should mend that, but was not tried.

Two things were only read, and no run showed harm. The credit of `--down-for` may lower a blind frame's `lost_until` to the last horizon again. And a resume whose last frame is of another era, and was not closed, need not be blind.
