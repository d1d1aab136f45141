# One anchor per site

**Partly replaced.** Each site now has [three anchors](three-anchors.md). The sharing of the distance, and the shape, are as here.

## The problem

With one anchor, a site at round trip R has half-width R/2. New Jersey to Chicago is 15 ms, which
breaks the 5 ms promise whatever else is done. Order needs only overlap, so two sites can share R/2.

## Both, measured

`spanclock-lab sim`, the scenario files with 200 hosts a site, seed 1; median half-width in ms.
`anchor_sites = ["carteret"]` gives the single anchor, so both stay in the product.

| harrowgate | carteret | mahwah | ashburn | chicago | mean | headline |
| --- | --- | --- | --- | --- | --- | --- |
| one anchor | 0.13 | 0.67 | 3.17 | 7.68 | **2.91** | 7.78 |
| one per site | 3.65 | 3.65 | 4.15 | 4.16 | 3.90 | **4.24** |

| metro | carteret | secaucus | mahwah | piscataway | mean | headline |
| --- | --- | --- | --- | --- | --- | --- |
| one anchor | 0.12 | 0.33 | 0.64 | 0.43 | **0.38** | 0.71 |
| one per site | 0.24 | 0.25 | 0.55 | 0.55 | 0.40 | **0.63** |

One anchor wins on the mean, by a third in harrowgate: the near sites pay for the far one. One per
site is the default because the promise is about the worst site. Control traffic is about the same
(9,900 and 9,200 packets a second), since without anchors of their own all servers poll the far one.

## The shape

The starting model put each site's center at its mean offset from the others, which is best only when
delays are symmetric. We solve it exactly instead: the least shared width is the worst mean shortfall
around any cycle of sites, and shortest paths give centers that reach it. With 8 sites that is a few
thousand additions a frame. The pins come to 4.02 ms on harrowgate (limit 4.0) and 0.42 ms on metro
(limit 0.4).

## What failed

- **Losing the only anchored site.** The other sites still had a majority but no pins, and widened
  without end. Now they stand in, at the widths that they had.
- **Retiring the stand-ins as soon as the site was heard again.** Its first report had no fresh link
  to them, so its pin was as wide as its own 30 s of drift, and pulled everyone after it: 15 s later
  the site that should be near zero was at 3 to 4.6 ms. The stand-ins now stay 2 s longer, and it is
  at 0.4 ms within 3 s.
- **Leaning toward the wall clock with what slew is left over.** None is. Jitter keeps the narrowest
  shape just out of reach, so both edges always move inward at full speed, and time ran off with the
  anchors: 13 to 31 ms in 400 s. Our first guess, that the allowance for holds was too cautious, was
  true but changed almost nothing (13 to 28 ms). The lean now takes a share of the slew that grows
  with the error. It settles within 1.3 ms, and costs up to 0.1 ms of width only while it is catching
  up at full speed.
