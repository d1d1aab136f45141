# Pins that hold

This was written with one anchor a site. Each of the [three](three-anchors.md) now holds its pins in this way.

## The problem

While nobody steers, every span widens at 350 ppm. A takeover leaves 250 to 350 ms without a frame,
so it adds 70 to 105 µs at the anchor beyond an ordinary frame, against a goal of 50.

## Options

1. **A shorter timeout.** 50 µs allows 140 ms in all, so a timeout near 80 ms. We expected fifty servers on busy
   cores to stall for longer than that, and did not build it.
2. **Hold T to the anchor's counter exactly.** Free with one anchor, impossible with two: their
   counters part at up to 2ρ, so the pins would stop overlapping.
3. **Hold T to real time.** Pins would overlap, but nothing could ever narrow or lean, since no node
   knows real time.
4. **Hold each edge to β of the anchor's counter.** Built. Steering already moved each site's edges
   no faster than that, so the hold only promises what was going to happen. Since β > ρ, two such
   holds keep overlapping with no measurement at all.

With 4, an anchor widens at 150 ppm in a takeover: 45 µs in 300 ms.

`spanclock-lab sim`, 200 hosts a site, seeds 11, 12 and 13; headline half-width in µs:

| | no hold | hold of 500 ms |
| --- | --- | --- |
| one-site | 219, 225, 231 | 193, 197, 205 |
| metro | 657, 666, 688 | 627, 629, 698 |
| one-site with the *anchor* failing instead | 247, 261, 264 | 252, 261, 261 |

It costs no packets and no fsyncs. It does nothing for an anchor's own death, since only the anchor
can use its hold. The 698 is not the takeover but the four seconds after a lost site returned; we
did not trace why. Holds switch themselves off where `slew_ppm` is below
`oscillator_ppm`.

## Why not hold for ever

A dead anchor's counter goes on holding, and nobody can read it. The others must allow for it running
at either extreme, which takes 2ρ out of their slew: they widen at 50 ppm until it ends. Half a second
makes that 25 µs.

## What it did to the check

The starting rule lets a site slew from its own last pin at the full rate. With holds that is wrong,
and the oracle in `tests/steering` shows it within one seed (planted bug `holds-ignored`). Every proof
now deducts for the holds that may still be running.

That deduction broke our first design's way of remembering history, one pair of tightest edges per
site. After an anchor change those edges are inverted for nearly a minute, and a hold renewed with each
frame would have kept the deduction in force for all of it. So a row has two bounds: its own
oscillator's, whose hold is renewed, and a legacy one, whose hold runs out. The same legacy bound
absorbs removed sites and lost frames, which that design treated separately.
