# A third site for the region

## The problem

A host asked its own site, and at most one other. That one had to give both the cluster's time and the region's, so a site outside the region counted as 5 ms wider.
Six cases showed hosts or remote reads that reached two steered servers of their region, and yet widened or were refused there.

## Options

| option | outcome |
| --- | --- |
| count the 5 ms also while the host's own site gets no frames | The testers' patch. It mended two scenarios, and in seed 520003244 the cluster's scope then had 4.6 ms where the network allows 3.0. A far region stays unserved. |
| scale that penalty by the expected width | Not built. With default settings a region 13 ms wide is never given, and one of 6 ms takes the cluster's scope past 5 ms beside a site of 2. |
| let the penalty grow with the host's own width in the region | Not built. In the end the host moves, and the cluster's scope pays for as long as the region lags. |
| ask a third site | Built. No choice of one site can keep both promises, if the narrow site lacks the region and the region's is wide. |

## The rule

`Pool::supply` says how a site gives a scope: not at all, without frames, or steered. It goes by the site's two best servers, and at feature level 4 by that scope's own frames.
Agents and remote reads both use it. While neither the host's own site nor the one in use gives the region steered, the host also asks any site that does better: its neighbour.

The ballot already counted each site by itself, so the argument for order is unchanged. It now keeps an edition for each site, and not for two.

At first two of the neighbour's servers were asked in each round. A test showed that one of them was always the same, and if that was the liar, nothing outvoted it.

## What it costs

Three more requests a round while a host has a neighbour, and one for a directory in every third round while it seeks one. To spare the first, a host whose own site gives no time still prefers a site of its region,
but only up to three quarters of the cluster's expected half-width.
