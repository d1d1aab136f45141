# One site's links set every site's pace

## The problem

[The verdicts](whoever-has-the-fault-pays.md) keep a site's bad links out of the others' geography. But all pins also travel over the steerer's links, and a round
waits for its slowest site. We played 23 kinds of fault at each of three sites, and later a dozen more. All that cost the other sites over 0.2 ms were of these two kinds.

## The rules

1. **A round waits for a site only as long as distance explains,** or for 200 ms. The frame's reserves say what that is, so a new steerer knows it too.
   The time that a commit takes counts as well, so a congestion of all links drops no site.
2. **The steering leaves bad links.** Each anchor reports how late a majority is in answering its polls, beyond the link's best round trip. The steerer compares its own
   site's figure with another site's in the same round, and hands over once the differences add up.
3. **No frame gives time only by slow anchors.** One prompt anchor used to be enough for a frame. It gives no time by itself, so all were then judged sound, and shared the slow links.

## What each gains

`spanclock-lab sim`, Harrowgate's network with three servers a site, clocks within 20 ppm, a fault of 30 s. Each cell is the other sites' widest half-width in ms, at one seed,
or in the last column at the worst of three. With the site dead it is 4.39 to 4.45.

| fault | before | rule 1 | and 2 | and 3, with a move twice as soon |
| --- | --- | --- | --- | --- |
| 700 ms of bufferbloat | 4.74 | 4.41 | | |
| 150 ms each way | 4.63 | 4.42 | | |
| the same at the steerer's site | 4.80 | | 4.48 | |
| 60% loss there | 4.82 | | 4.74 | 4.58 |
| 200 ms of jitter there | 5.16 | | 4.69 | 4.66 |
| 40 ms each way and 40% loss there | | 6.21, and 5.13 three seconds after the heal | 4.63 | 4.57 |
| the steerer alone lags by 100 ms | | 4.65 | 4.48 | |

The middle columns mix feature levels 3 and 4. On the last column's seeds, rules 1 and 2 gave 4.58, 4.80 and 4.63. We did not measure rule 3 apart from the sooner move.
What is left is the one to four seconds before the move. With 50% loss, 100 ms of bloat or 60 ms of jitter on every link, the steering stayed.

The slow site pays more: with 700 ms of bloat it gets no pins, as if it were cut off.

## Options that we did not take

| option | why not |
| --- | --- |
| Move whenever rounds are slow | Under a congestion of all links, the steering would go round for ever. |
| Move to the anchor nearest to a majority | It would move in a calm global cluster, and undo `steer transfer`. |
| Go by the steerer's own polls | The load of steering delays them, and moves with it. A neighbour's figure counts where there is one. |
| Rule 2 for a region's own steerer ([the patch](the-steerers-links.regions.patch)) | With 60% loss it took one region from 1.87 to 0.83 ms. In another of three sites, four seeds went from 0.5–1.9 to 0.8–3.3. A majority there needs only the luckier of two sites, so the figure stays low while the region gets hardly any pins. **This is open.** |

## A first span

| what happened | the missing invariant | runs that fail, before and after |
| --- | --- | --- |
| An era began with one pin in a site of two, since the steerer takes its post last. That site's hosts began at 3 ms. | A first frame waits for as many pins in each site as a source takes. | 3 of 8, and none |
| A host with no servers of its own lost a packet to the nearer site. The repeat kept the first request's time, so the answer looked slow, and the host began at the farther site. | In its first two rounds at a site, a host that can't read asks afresh whoever has not plainly answered. | 10 of 150, and none |
| A floor made a far site the narrowest for such a host, but a nearer one answered first. | With a long hop, its first read waits for the other offers, or until its warm-up ends. | 36 of 40, and none |

We first only repeated the lost request sooner. That left 9 of 150. Asking afresh in every round drops a far site's answers, and waiting for all offers whatever the hop delayed hosts that had nothing to gain.

## `lopsided`, again

In 5 of 16 seeds its headline is 2.68 to 2.86 ms, where the rest have 2.5. The reserves fall while a link looks shorter than it is. The next steerer then takes its return for a fault, and blames one end.

| tried | headline | why not |
| --- | --- | --- |
| Blame no oscillator for a pin that its links have widened | 4 of 16 are still over 2.6 | Too little gain. |
| Keep the reserves while a route is shorter than usual, and excuse both ends of a shared route likewise | 2.59 at most, but the median rises from 1.95 to 2.1 | For ten minutes after a long congestion, the loss of any site would bring that congestion's widths back (derived). |

## The global target

250,000 hosts on 96 small servers, at feature level 4 and before these rules: 53 minutes of one core, and 4.3 GB. No read was wrong, but one of seven limits held.
The cold start had 15 epochs, and left hosts at 20 to 40 ms for 5 s. In sound sites, a few hosts widened at nearly the drift bound for 10 to 18 s, up to 6.5 ms in their site's scope. That is not traced.
The hosts of a site that lost all its servers reached 8.9 ms in their region's scope.

## The steerer's packets

In and out at the busiest control port, in calm seconds with few hosts.

| cluster | level 3 | level 4 | aim |
| --- | --- | --- | --- |
| 96 servers in 12 sites | 7,100 | 10,700 | 5,000 |
| 256 servers in 32 sites | | 47,000 | 10,000 |

Heartbeats and their answers alone are 3,800 and 10,200 (derived). So the aims need one server to answer for each site, which was not built.
