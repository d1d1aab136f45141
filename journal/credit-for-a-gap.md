# Narrowing at once after oscillators are lost

This was written with one anchor a site; there are now [three](three-anchors.md). The proof is unchanged.
Since 0.5.0, [no disk or note earns this credit](who-can-say-that-nobody-steered.md).

## The problem

After a gap, the first pin can be narrow only if someone can prove how much real time passed since
the last one. Our first design's proof is an exchange with the last anchor's oscillator. When a far
site's servers all reboot, the only such exchanges cross the long link, and its model needed 12 to 42 s
to get under 5 ms. It proposed that hosts hand their exchanges back.

## Options

1. **Hosts hand back exchanges.** Hosts talk to servers, not to the anchor, so each would have to carry
   a chain of them, and masking would have to be redone on chains. Not built.
2. **Hosts hand back their span, and the pin covers it.** Safe and simple, but an outage of 60 s leaves
   21 ms to work off at 150 ppm: over two minutes.
3. **The span is its own proof.** Built.

A lower edge that derives from old pins alone has risen no faster than the slowest valid T. If it now
stands x above the last frame's horizon, at least x of real time has passed, and the highest and lowest
valid T have parted by 2(ρ+β)x since. So each edge may move inward by 500 ppm of x, more than the 350 at
which it grew. All that has to travel with a span is one number, its *basis*: the horizon of the newest
frame that it may derive from.

In the model, a far site that was cut off for 60 s and then rebooted is under 4.4 ms two frames later.
Giving the credit to any span (planted bug `credit-for-any-span`) fails the oracle.

We first hoped that this could replace all other proofs, leaving no history but one number. It can't:
x must exceed the hold and the pins' own width before it earns anything, so between ordinary frames it
earns nothing.

## Consequences

- A server keeps what it has from its own site, from other sites and from hosts apart. Intersecting
  them would raise the basis and lose the credit.
- The gap counts from the later of a span's basis and the pins' own horizon. At first a newer basis earned
  nothing, so the pins of any former anchor blocked all credit.
- When a majority reboots, frames are lost, and the horizon that was saved ahead on disk takes the last
  frame's place. That costs the 5 s that it runs ahead, under 2 ms. After `spanclock recover` not even
  that can be trusted, and there is no credit.
- Where the site's hosts rebooted too, nothing helps: one of them might only be cut off, and still hold
  the old span.

## Holes that the swarm found

- When one of two clocks jumped on every server, each carried over a span too wide to read, and so
  never asked its hosts. "No time" now includes "past the refusal limit".
- With three hosts on 50 servers, the anchor never met a host. Servers now pass hosts' spans on within
  the site.
