# Pinning three oscillators in each site

## The problem

With one anchor a site, a host was two local hops from a pin. And since that anchor might lie, about 900
lines of margins came on top (slip.md, outvoting-a-server.md), with no argument for why they were enough.
Loopback hid both. We knew from 128 virtual machines, where a geography of 1.3 ms gave a headline of
4.75 ms, and from `cloud.toml`, which was fitted to them.

## Options

| option | outcome |
| --- | --- |
| hosts ask the one anchor | One hop, but nothing outvotes it, so all the margins stay. Not built. |
| one virtual oscillator a site, the median of three | A correction lags a change of rate, so it needs a margin again. Not built. |
| a row for each of several oscillators, with proofs between pairs | Built. |

What makes the last one short is that rate limits constrain only *pairs* of pins. So a proof may assume
that its own two oscillators are sound. Nobody has to find out who lies, and a liar's row may hold anything.

## Measured

`sim --scale 0.02`, seed 1, median / headline in ms. The middle column is the new steering with the old
agent, which still asked any server: it shows that the pins alone gain little.

| | one anchor | three, hosts ask any server | three, hosts ask them |
| --- | --- | --- | --- |
| cloud | 3.2 / 4.8 to 5.4 | 2.75 / 3.98 | 2.17 / 3.11 |
| harrowgate-lan | 4.6 / 5.1 | 4.46 / 4.83 | 4.33 / 4.69 |
| one-site | 0.124 / 0.20 | 0.127 / 0.212 | 0.104 / 0.190 |

What was left of cloud's headline was its first second, which is the hosts' cold start (best-edges.md). The
pins are at 1.35 ms where the geography allows 1.30, and at 4.017 ms where it allows 4.0.

## A few anchors, or all

Both are one setting, `anchors_per_site`. On 128 two-core virtual machines with 20,000 agents, commit b37c3a5,
one run each, with the steerer killed and frozen:

| anchors a site | medians by site | headline | anchors' machines |
| --- | --- | --- | --- |
| 3 | 1.46 to 2.13 | 3.12 | 100% busy; hosts' requests swung between 30,000 and 80,000 a second in a site |
| 6 | 1.38 to 1.86 | 3.47 | not looked at |
| 12 | 1.40 to 1.90 | 2.68 | one was half busy, most of it in its tunnel; requests steady at 50,000 |

In the run with 6, two sites were at 2.2 to 2.3 ms until their tails rose for ten seconds or more, in their own scopes
too. We did not trace that. Where a packet costs as much as it does there, spreading the hosts wins. But
twelve a site make a frame four times as large, which the steerer sends to every server 20 times a second, and
about eight times the polls between anchors. On an ordinary network three anchors are far from busy. So three is the default.

## Wrong guesses

- **"A dead anchor's limit can be folded into a live row's own."** A row's own pins always have a hold
  running, and a proof against those loses 2ρ. The folded limit would have cost 50 ppm for a minute. Rows keep two bounds.
- **"Keep a scope's time inside its sites' cluster pins, so that it can restart from the cluster's span."**
  A rebooted site gets its cluster span from *other* sites. That contains every valid cluster time, but not the site's old
  pin. Instead each row records a span of cluster time, which bounds the real time since.
- **"A liar only widens itself."** At −300 ppm beside peers at −100 it contradicts nobody, yet its row drags
  every ceiling down. Widths reached 4.9 ms, and 1.6 ms in its site's scope. Dropping the most strained row did
  nothing, since the fastest sound anchor is strained just as much. Dropping the side with fewer rows gave 4.3 and 0.3.
- **"Once retired, a liar can start with a clean row."** It did so every half second, and each try cost the
  others slew: 0.45 ms in the model. It now rests for 10 s.
- **"Two servers of any site may outvote a third."** A frozen site then wiped six sound servers, and the whole
  cluster went back 2 s. It takes two of one's own site, or most of all.
- **"A contradiction with the floors disproves them."** One liar then cost every site its floors for good.
  Now a link that beats its floor goes without, and the floors go for good only if no liars could explain it.
- **"A straggler should be fitted around the others at any margin."** With no allowance for jitter, one-site's headline was 190 µs, and
  183 with one. Leaving the rule out gave the same in every scenario, so [it went](a-smaller-policy.md).
- **"Only a loss that the quorum knows of can hide that a scope began."** Old disks that only the hosts' bases
  expose hide it too. A site's scope began again beside readable spans, in one seed of 100,000.
- **"Once a second server joins a site, its first may lie."** What the first had inherited alone was still in its
  row alone. A newcomer now shares that. Sharing the first's own pins as well made a newcomer with one poor link five
  times too wide, so a sole member must still have been sound while it was believed.

## What it costs

Narrowing against other anchors' limits goes at β−ρ when oscillators lie at both ends of their bound, which
with three a site is usual. With two servers in a site and fewer than three hosts, one that reboots comes back
wide, where the old design believed its anchor.

We hoped for less code. The margins went, but scopes, the liar's policy and the conversion of old frames
came. The three folders that held 6,017 lines hold about as many, and only because 790 lines of the agent's
search moved to `src/protocol/sync`, which remote reads share.
