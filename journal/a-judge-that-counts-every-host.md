# A judge that counts every running host

## The problem

[The plain judge](a-plain-judge.md) hid three things that users feel.

- It called a cut-off site's hosts unhealthy in every scope. After ten minutes such a site was 189 ms wide in its own scope, and passed a limit of 5.
- The swarm's limit held a whole round trip: 19 ms on Harrowgate's network, which is 4 ms wide when calm. Bystanders at 8 to 14 ms passed.
- `max_of_all` left out refusals, and under the leeway also every read that was not bound.

It also passed 1,000 seeds of a rule that left one wild host wrong for 48 s.

## The rule

A running host is bound in each scope for which it reaches two working servers, and those reach a majority of that scope's voters.
One class, `Reach`, works that out from "can A exchange packets with B". The lab's judge gives it the servers that run. The leeway gives it those that no
fault has hit for 3 s, and the routes that held throughout.

| question | choice | why |
| --- | --- | --- |
| Which outsider breaks a tie? | All must be in reach. | The product may choose any. |
| A scope has lost its own majority, and the cluster has not. | Still bound. | Today's product holds it, and the old judge checked it. A design with a steerer for each scope can't, and must then take this out of `Reach`. |
| May one server relay? | Only votes. | Nobody takes the time from one server. The lab's old rule let it, and so bound hosts that no design could serve. |
| Two sites each have a majority by one lone voter. | Neither is bound. | Only one can be steered, and a rule about single reads can't say "one of the two". So a run in which both widen passes. |
| A site's servers are all down. | Its hosts are bound through other sites. | Two tests had held such hosts to 5 ms, 7.5 ms from the nearest server, and passed because the judge didn't look. They now allow 11.5 ms for those reads alone. |

## Expected failures

| option | verdict |
| --- | --- |
| Lists of seeds | Not built. Every change of a draw or of behaviour renumbers them. |
| A looser limit while some faults are in force | Not built. That is an excuse, and nothing would ever take it out. |
| Keep the old judge beside the new | Not built. Two copies would part. |
| **One leeway with three grounds, and kinds that are told from the run** | Built. |

The first ground is the old rule with the old limit. The second counts a node that has only lost routes as working, and the third also takes a scope's own voters.
A read that breaks only the later grounds may be of a [known kind](../docs/internals/simulator.md#known-widths). The swarm counts those apart. Each kind has one file
that fails once it is mended, and a test demands that file.

To check that the first ground is the old rule, we linked the old class in beside it, and compared the verdicts for every host and scope every 10 ms.
In 400 seeds they never differed in whether a read is bound, nor by over 20 µs in its allowance.

## What the new judge fails

Of about 280 scenario files, five changed their verdict. Four have a cut-off scope: `harrowgate-scopes`, at 2.1 ms against 0.26, and three files from old seeds.
The fifth is `site-servers-reboot`, above.

In 3,000 seeds, before the swarm drew partial faults, the first derived limit failed 47 for reasons other than a cut-off scope. We minimised 20.

| seeds, about | what we saw | verdict |
| --- | --- | --- |
| 25 | A host's own site is not steered. It widens or refuses in its region's scope, though another site of the region is in reach and narrow. | `host-stays-away` |
| 10 | A host in a site without servers starts on a far site, for some milliseconds or seconds. | The same. |
| 3 | Three sites 60 ms apart are 20 ms wide from the start, not 15. | **The limit was wrong.** With lopsided links, a ring of three has a mean one-way delay of up to 2/3 of the round trip, and their widths must cover it. The limit now has the worst ring. |
| 2 | A frozen site wakes behind a cut, and covers its step. | **The judge was wrong.** Nobody can test that step, which is exception 2. |
| 2 | A site of two has had a liar, and still widens 6 s after the faults. | `liar-in-a-pair`. The manual knew of it, and the round trip had hidden most. |
| 3 | A site is cut off or left one server, and others pay for it, some in their own scope. | `half-broken-site` |

With those mended or named, we played 3,000 seeds twice. The second run has the draws of partial faults.

| seeds with | from 1 | from 500,001 |
| --- | --- | --- |
| a wrong answer | 0 | 0 |
| `cut-off-scope` | 98 | 92 |
| `host-stays-away` | 33 | 18 |
| `half-broken-site` | 5 | 10 |
| `liar-in-a-pair` | 3 | 0 |
| another failure | 4 | 10 |

In the second run the rule bound 70% of the reads in a scope that was owed. Of its ten failures, five break checks that the old judge had too: three stall
frames, one ends in a wait, and one stays wide after a minority restarted. Five break only the derived limit. Two of those follow such a restart too, one is 1% over
on jittery links with no fault, one follows the loss of a site that linked two others, and one a handback by far hosts. None got an excuse.

Half-broken sites were rare until the swarm drew partial faults. Of seven scenarios written for them, the derived limit fails six, and five by known kinds.
The sixth is a step of one site's wall clocks, after which another site is too wide with no fault in force. No kind covers it.

Partial faults can starve frames, and the pins then narrow only at β − ρ. That breaks the old limit, the calm widths and the 3 s for a frame. Since the old judge never saw
such a fault, `half-broken-site` covers the drift over it. It is the widest of the excuses: a seed with a partial fault has hardly any calm time afterwards.

## The wild host

If servers that rebooted cover every host's span, then one host that jumped by 50 ms makes them 25 ms wide, and they can never show it wrong. Three things hid that.

1. The judge excused a wild host for as long as its servers were plainly wider. So a product that widened excused itself.
2. Sound hosts keep their narrow spans, and widen only by drift. In our scenario they passed the limit 15 s later, and a seed ends about 10 s after such a fault.
3. Jumps were drawn from 10 µs to an hour, and only those of about 10 to 125 ms do harm.

Now only a server that is within the limit excuses a host, and the swarm draws that jump on purpose. The planted bug `servers-cover-every-host` failed 9 of 300 seeds,
two of them by reads out of order. In `wild-host-hands-back` it is caught 6.5 s after the jump.

## Our wrong guesses

- We ended a frozen host's excuse for growth once it reached a majority. If that majority froze with it behind a cut, all widen when the cut heals. One seed in 500 failed, and the excuse is as it was.
- We blamed a host whenever its servers were within the limit. A host adds its own hop and poll, so a slowly widening site passed for a host's fault for a second. The servers must now be 0.5 ms within it.
- Hosts beside a lone voter were allowed the hop to the nearest site. They rightly prefer their region's.
