# Whoever has the fault pays

## The problem

A link that got worse counted as distance, which every site shares. So a half-broken site cost the others more than a dead one:
on Harrowgate's network they had 4.4 ms with Chicago dead, and 7.3 after 30 s in which its routes were 8 ms longer.
Ten filters in four files chose the anchors, and none said why.

A dead site is free because its rows stop holding, and then loosen faster than anything drifts. A pinned anchor's row loosens at only β,
while a link that has got worse ages at 2ρ. So the others must keep their widths and places, and a row that has fallen behind must not hold all the time.

## The rules

1. **A route's distance is its usual round trip.** One that is longer is charged to the end that has more such routes. That site is fitted around the others,
   as an absent one would be on its return. While any route is longer, no site's reserve moves.
2. **Anchors that no fresh chain of messages relates can't both share the distance.** Each reports who has stopped answering its polls, and as few as possible are blamed.
3. **A pin that has outgrown its row is lent once in five holds**, and only when the others have made up for the last.
4. **A site that is held open by its earlier pins has no say in where time goes.**
5. **The steering moves** to an anchor from which one relay reaches more anchors.

Each server ends with one verdict, which decides its pin and how long it keeps its post.

## What each gains

`spanclock-lab sim`, Harrowgate's network, clocks within 20 ppm, a fault of 30 s, one seed. Each cell is the widest half-width in ms of
*the other sites / the faulty site / its own scope*. With that site cut off they are 4.40 / 14.5 / 10.7.

| fault | before | rules 1 and 4 | and 3 | and 2, with no pin for a cut-off anchor |
| --- | --- | --- | --- | --- |
| bufferbloat of 80 ms | 5.93 / 6.1 / 0.8 | 4.49 / 11.4 / 5.7 | 4.50 / 8.0 / 1.2 | 4.50 / 8.1 / 1.2 |
| routes 8 ms longer | 7.34 / 7.4 / 0.6 | 4.55 / 14.2 / 9.7 | 4.51 / 11.6 / 2.9 | |
| routes 1 ms longer | 4.91 / 4.9 / 0.5 | 4.49 / 6.8 / 2.5 | 4.49 / 5.9 / 1.1 | |
| 8 ms longer, and five takeovers | 7.39 / 7.4 / 0.5 | 4.53 / 14.1 / 9.9 | 4.53 / 10.6 / 2.0 | |
| only a detour is left | 5.91 / 5.9 / 0.5 | 4.41 / 12.5 / 9.8 | 4.42 / 8.5 / 1.1 | 4.42 / 8.5 / 1.1 |
| two of three servers lose the WAN | 7.25 / 7.1 / 0.7 | 4.49 / 14.1 / 9.9 | 4.49 / 10.5 / 1.8 | 4.41 / 14.3 / 10.4 |
| three of five do (all sites) | 7.16 | 4.64 | 4.75 | 4.47 |
| a site reaches one server of each other | 7.15 / 7.3 / 0.6 | 4.39 / 14.4 / 10.4 | 4.40 / 10.8 / 2.2 | 4.40 / 14.4 / 10.5 |
| queues before its servers | 5.41 / 9.7 / 5.3 | 4.44 / 12.4 / 8.4 | 4.51 / 10.5 / 5.3 | |
| its wall clocks step 20 ms (rule 4's case) | 5.34 / 14.4 / 10.5 | 4.41 / 14.4 / 10.5 | the same | |

The last column cost the faulty site its own scope, so cut-off anchors are lent pins too. Rule 2 then gives a spare the post in 0.6 s, and settles
a cut that has no detour, where nothing else tells the two ends apart.

Three seconds after a heal the widest host had up to 6.5 ms, and now has 4.5. With four sites in a line, rule 5 took the far end's own scope from 10.6 to 1.1.
A first frame that waits for every link took the first two seconds of 32 sites to a headline of 1.49 ms.

| median / headline at a hundredth of the hosts | before | after |
| --- | --- | --- |
| `harrowgate` | 4.088 / 4.186 | 4.088 / 4.182 |
| `cloud` | 2.163 / 2.788 | 2.163 / 2.794 |
| `metro` | 0.474 / 0.565 | 0.473 / 0.572 |
| `lopsided`, all hosts | 1.868 / 2.480 | 1.864 / 2.710 |

The second build also spreads polls over several source ports.

## What it costs

- The faulty site is wider than when it shared, and stays so if its new routes are for good. Only an operator can say that they are.
- In `lopsided`, a link swaps its directions, looks shorter than it is, and ages back. In 3 seeds of 8 the headline is 2.7 to 3.2 ms, where it was 2.5.
  In the one that we traced, a site was blamed for that after a takeover.
- A site that lost precision narrows more slowly, since the others no longer meet it halfway: 5.2 ms against 4.4, 33 s after the step.
- A steerer whose own site loses 60% of its packets still costs the others 0.4 ms, and a bloat of 700 ms costs them 0.3. [Later rules](the-steerers-links.md) deal with both.

## Options that we did not take

| option | why not |
| --- | --- |
| Share a longer route after an hour | A long bufferbloat would then take every site past 5 ms, with no warning. |
| Keep each route's usual trip in the frame | The reserves are there already. A new steerer learns no trip until they cover it. |
| Judge routes by the best chain | The death of a site that links others would be charged to one of those. |
| Always make one end of a single bad link pay | With the Ashburn–Chicago link cut, one site had 7.35 ms, where sharing gives both 5.7. |
| Move the steering out of a slow site | With 80 ms of bloat at the steerer's site, the others have 4.47 without it. |
| Relay over several hops | It needs routing tables. One relay from the middle covers a line of five sites. |

## Wrong guesses

- **"The site that is wider than its reserve is the one that pays."** Shares can be unequal by themselves, and the wider site was then blamed for good.
  It counts only for a site that a steerer has not seen sharing, or that has been without pins.
- **"The second-best link describes a route."** With a quarter of Chicago's flows dead, only its route to Ashburn was longer by that measure, and Ashburn had 5.5 ms.
  Routes with any stale link now break the tie.
- **"A strained row means a bad oscillator."** A lent pin strains it too, and the anchor then rested for 6 s after the heal.
- **"The worse verdict is the one to keep."** A half-connected anchor also trails, which is tolerated, so it kept its post.
