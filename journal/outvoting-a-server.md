# Catching a server whose clocks all jump

**Replaced.** The margins and the vouching described here are gone. Each site now has [three anchors](three-anchors.md), among which
every node outvotes a liar. This was the design of release 0.1.0.

## The problem

Such a server can't see the jump. In the starting model one pin from it left spans disjoint for 84 s.
Comparing spans doesn't find it: with 4 ms of geography in every span, a jump of 7 ms still overlaps.

## What we do

Compare oscillators, not spans. Two exchanges with the same peer, one on each side of a jump, contain a
message that arrived before it left, as soon as the jump exceeds the round trip. Each server keeps the
best message each way per peer, checks every new exchange against those, and counts who disagrees. One
wrong clock disagrees with everybody and a right one only with the wrong one, so a server with two
against it drops everything and takes a new oscillator id. Forgetting is always safe, so a wrong verdict
costs only width.

Rejected: making *followers* take the second-best edge, as hosts do. Their second-best source is another
follower, so the anchor's news would never get in.

## Wrong guesses

- **"A peer is running if it answered lately."** A forward jump makes every peer look long silent, and
  the server would vouch for itself at the very moment it is wrong. Silence is counted in rounds.
- **"Count only the polls that went unanswered."** A peer that was no longer polled, because it had been
  removed or three others were preferred, then counted as running for ever, and the anchor waited for
  its corroboration. No frame committed again. The swarm found it in its first 200 seeds, and a second
  form in the next 2,000, after we had mended only the first. Now every contact's silence grows each
  round.
- **"The receiver's own check protects it."** Only down to its own round trip. In one seed an anchor
  jumped 1.17 ms; its site caught that in one round, but a site 60 ms away took 1.07 ms of it as news.
  Answers and links from another site now wait until a later reply says that the sender's own site has
  vouched for them. That makes them a poll or two older, which we estimate at 7 µs on a pin and 26 µs
  in a site with no anchor.

## What can't be seen

An error below one local round trip plus the drift between two polls. We reasoned that hosts cover it
for free: each is two hops from the anchor in each direction, and adds the 10 µs read margin. For a
site's own hosts that held. But 6 of 14,000 swarm seeds had a host wrong by 10 to 137 µs, in three ways
that the argument had skipped:

| path | why no slack covered it | now |
| --- | --- | --- |
| a wild follower's answers to its peers | three servers were then wrong, which outvotes the right ones | followers pad what they tell each other |
| hosts and servers of another site | with exact floors their hop has no slack at all | so are answers to other sites |
| a chain of messages through the wild anchor | it made two *other* sites look closer than they are | such a chain is charged for it |

The first margin was the link's own round trip, and still failed: an unseen error eats exactly that
slack, so the margin vanished when it was needed. It is now the round trip of single exchanges.

Padding every answer would have been simpler, and would add a local round trip to every host: half as
much again where hops dominate. As built, the cost falls only on sites without an anchor and on pins that
rely on a chain: metro went from 0.629 to 0.659 ms in the simulator.

A hundred thousand seeds then showed that the two hops don't always suffice for a site's own hosts either.
They cover the round trip, but not the drift between polls where that is the larger (13 µs wrong, at
ρ = 500 ppm), nor an error that hid in a slow exchange and reached the host over fast ones (39 µs). The
anchor now pads its followers by whatever of those two exceeds a round trip, which is usually nothing.

What remained was an anchor whose *rate* is wild, which no fixed margin covers: see [slip](slip.md).

## A server that was cut off

"As many peers as run" had a hole that 100,000 seeds had missed. An anchor that is cut off for three
rounds concludes that its peers are down, and vouches for itself. If it also jumped, and the cut heals
before it is replaced, its next report is pinned: spans were 17 ms out of order. It took 30,000 seeds
that all had a wild server to find it.

| attempt | outcome |
| --- | --- |
| count a silent round only if someone else was heard | Not built. An anchor that hears but can't talk still gets probes. |
| wait a few milliseconds for the peers at each probe | Not built. The cut can heal within that wait. |
| the steerer holds the pin back while it hears a peer of that site, for eight frames | Kept, but failed: a deaf steerer made *itself* the anchor, sat out the eight, and its frame committed when it could hear again. It now never trusts such a report without a majority. |
| the same, and nothing for other sites | Failed by 3 ms. Two of their polls came before the anchor's own next round, so the second reply vouched for the first. Its word now lags by a round, and what was held from before the cut is dropped. |

The lesson was about the swarm. It drew the second fault at a random server, so it seldom hit the wild
one. A generator that always did, twelve times a run, found one more within 3,000 runs: a follower that
wakes from a pause has a blind spot of 4ρ times the pause, and took a 0.36 ms jump of its anchor as news.
It now widens that one answer by as much. The next 6,000 runs found no wrong span.
