# A slow server pays for itself

## The problem

Each pair of anchors shared what its link needed equally, so the slowest anchor set every site's width. On 128 virtual
machines one server with a poor local path took the geography from 1.4 ms to 2. The steerer also waited for every
anchor, and kept any that answered within a second.

## Options

| option | outcome |
| --- | --- |
| Give each anchor a handicap, its mean round trip less its site's, and share the rest | Not built. A slow path is mostly jitter, and the jitter would still be shared. |
| Fit each site's quickest three first, and the others around them | Built. `fitted` already did this for sites that are not favoured. |
| Also give no pin to a slow anchor whose pin has outgrown its row's limit | Built. See below. |
| Replace an anchor that is late, or 250 µs wider than its site's second best for 2 s | Built. |

## Measured

`spanclock-lab sim` on the network of `cloud.toml`, for 30 s, one seed. One anchor of the far site lags from the start. The figure is
the second narrowest server of a *near* site, in ms: median / 90th percentile over time. With no fault it is 1.34 / 1.36.

| servers a site | lag | before | ranking alone | and the steerer's part |
| --- | --- | --- | --- | --- |
| 12 | 0.6 ms, and 4 of jitter | 1.71 / 1.78 | 1.34 / 1.36 | 1.34 / 1.36 |
| 12 | 30 ms | 2.65 / 3.51 | 1.34 / 1.36 | 1.34 / 1.36 |
| 3 | 0.6 and 4 | 1.73 / 1.78 | 1.35 / 1.38 | 1.35 / 1.38 |
| 3 | 30 | 2.56 / 3.40 | 1.35 / 1.37 | 1.33 / 1.35 |
| 2 | 0.6 and 4 | 1.76 / 1.83 | 1.34 / 1.37 | 1.34 / 1.37 |
| 2 | 30 | 2.39 / 3.27 | 1.37 / 1.39 | 1.33 / 1.35 |
| 12, all pinned | none | 1.37 / 1.38 | | 1.34 / 1.36 |
| 12, all pinned | 0.6 and 4 | 1.62 / 1.69 | | 1.37 / 1.39 |
| 12, all pinned | a quarter of all servers: 0.4 and 2 | 1.52 / 1.57 | | 1.37 / 1.39 |

So the ranking gives nearly all of the width. The steerer's part keeps the frame rate, and moves the post. With no fault,
medians in eight quiet scenarios moved by 2 µs at most, but for `lopsided.toml`, which narrowed. With all twelve pinned and no fault, the far site is fitted last, and went from 1.40 to 1.43.

## Why a wide pin is not enough

A link keeps its best exchange, which ages at 2ρ. So when a path turns slow, the anchor's pin must widen at 2ρ. But its row's
limit, which sums up its narrow past, widens only at β, and that limit binds everyone. While the anchor is pinned its
holds keep running, and the others widen at the difference. Once it gets no pin the holds end, and they are free again.

## Whom the steerer waits for

It learns how long to wait from each site's first two replies, or from the first alone where only two anchors answer. A
second reply always counts while no site has two, since a cluster of one slow LAN would otherwise make no frame.
The cost: in a site of two, an anchor that answers over 50 ms after the other gets no pin, and the site gives no time.

## A whole site

From outside, a slow site looks like a longer distance, which should be shared. What tells the two apart is the site's
own round trip. If that is 3 ms longer than another site's, it is treated as absent: the others keep their widths and
places. Links take 7 s to age that far, in which the others gain 0.75 ms. A lower threshold would make an ordinary cloud site pay alone beside
one on a quick LAN.

A site with one server has no round trip of its own, so its lag was shared: at 500 ppm, the others passed 5 ms within ten seconds.

| option | outcome |
| --- | --- |
| Call a site slow if sharing would cost the others too much | Not built. A site that is simply far would pay alone for good. |
| The steerer remembers each pair of sites' narrowest link | Not built. A takeover forgets it, one liar spoils it, and a lucky link ages just as a lagging one does. |
| Each anchor compares every exchange with that peer's *shortest* of the last minute | Built, and wrong. One exchange that straddled a change of route took half the usual time, and a sound site was slow for a minute. |
| The same with the *mean* | Built. An anchor lags once no exchange for half a second has come within 3 ms of it. |

A site whose anchors all lag is slow at once, whatever its size. In `SlowSite`, the others now gain under 0.2 ms. The cost: if a route really
becomes longer, that site pays alone until the mean has caught up, which takes a minute or two.

## A site of two

In seed 221 one of two anchors had a lucky exchange with another site. The other was then called slow, and widened to 3.6 ms
though hosts need both. A lag is in all of an anchor's links, so it is slow only if its round trip to its peer is longer than its excess.
Among three, chains of messages make that so anyway.

We first asked only that the local round trip pass 0.1 ms, which every LAN of 50 µs does. Half the excess was still too little: a liar's
jump of 0.4 ms made its peer look slow, and cost that one its pin.

## What is left in geography

On the network of `cloud.toml` no policy can beat a quarter of the longest round trip, 1.30 ms. These are the means of the servers' geography
over one run of `spanclock-lab sim` at full scale, in ms:

| | near sites | far site | far site's hosts: median / headline |
| --- | --- | --- | --- |
| cloud-recorded | 1.35 | 1.43 | 2.19 / 3.12 |
| cloud-busy | 1.43 | 1.54 | 2.47 / 3.75 |

The second narrowest server was within 0.03 ms of its later width from the first measured second on, and no steerer's fault moved it by more than 0.05.
Sharing evenly between near and far would give the far site 0.05 ms, and the rest is jitter on the quickest exchanges. So we left the policy alone: the
headline is the hosts' hop. The same holds for harrowgate-lan on real processes, at a tenth of its hosts: geography was 4.03 ms against a limit of 4.00, and
no fault of the steerer was followed by a climb at the drift rate.
