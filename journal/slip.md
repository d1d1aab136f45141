# Masking a clock that no peer can prove wrong

**Replaced.** Slip and the margins around it are gone. Each site now has [three anchors](three-anchors.md), among which
every node outvotes a liar. This was the design of release 0.1.0.

## The problem

Two sound clocks may part at 2ρ, so a server at 2.9ρ among peers at ρ contradicts nobody. At a rate r above
3ρ its error reaches (r−ρ)/(r−3ρ) round trips before it does. An anchor like that put reads up to 73 µs out of
order, and 4 of 100,000 swarm seeds failed on it, though the swarm drew no rate under 4ρ. We had written that
masking it would take a drift bound three times as large. That was wrong: nobody needs to know *who* is wild.

## Options

| option | outcome |
| --- | --- |
| assume 3ρ for servers | Slew must exceed that, so the drift bound goes from 350 ppm to over 900. Not built. |
| pin three oscillators in each site | Needs no margin at all, but triples the rows of a frame that fills its packet now. Not built. |
| replace an anchor that leaves its peers | Under changing rates a sound one does so all the time, and each change costs a round trip. Not built. |
| steer the server's counter to the median | Nothing else in the code would change. But a correction lags a change of rate, so even with sound clocks spans would be right only within a margin. Not built. |
| **widen by the slip, on one edge** | Built. It only ever widens, so the argument for sound clocks is untouched. |

The slip travels in replies, reports, rows and pins, as two 32-bit counts. With 64 bits a frame of eight sites
would no longer fit.

## Measuring it

The slip is the least movement against any of three peers. Counting the second least would let a report go
without the third peer, but makes half of all sound anchors slip at the extremes, against an eighth. So slow
movement is judged by all, a round late, and a leap beyond 2ρ by the first two.

A proved movement needs a round trip to show. Assuming that the least delay stays put shows it at once, and
if that is false the server has only widened.

## What failed

Each of these passed the swarm's short runs, or would have. What exposed most was one long trap: an anchor at
2.8ρ for 3,000 s, with the wall clocks pulling steering to its limit, on 15 kinds of LAN.

| first version | what happened | now |
| --- | --- | --- |
| charges rounded up to a microsecond | At 20 ppm and 20 ms frames that exceeded the slew: 1.9 ms wide, with no fault. | The remainder waits. |
| no forgiveness | Caught on paper: all that a server ever gained on a slow peer would fall due when a fast one left. | Each peer's account is cut down to what another allows. |
| forgiveness by the guessed least delay | The guess's errors added up, by up to 16 ppm: 48 ms wrong after 3,000 s. | Only by what is proved, which leaves up to a round trip on the account. |
| that round trip charged at once, and the least delay taken from the last few rounds | On a LAN of 2.4 ms with 0.6 ms of jitter, sound hosts went from 2.8 to 5.2 ms. | Charged at 2.5ρ at most, which steering makes up for, and the least delay is that of minutes. |
| a new peer starts at zero | It forgot the 90 µs that jitter was holding back. One run in four was wrong by up to 43 µs. We first blamed the margin, twice, and found it only by printing the true error beside the gauge. | It inherits that amount. |
| it inherits a round trip more, to be safe | Each new peer inherited the last one's debt. With a restart every 3 s on a 2 ms LAN, sound hosts reached 46 ms. A review found it; no swarm LAN is that slow. | It inherits the tightest bound of recent rounds, and an absent peer is remembered for 30 s. Without that memory, 16 of 135 wild runs under loss or pauses went wrong. |
| a chain of messages pays the margin of the site that it passes | Only if that site had reported, and an anchor that has just been outvoted hasn't: 2 µs wrong. | Rows keep the margin. |
| a lone server's gap is charged when a peer returns | 6 ms after 30 s. | Time that was pinned unmasked is waived. |

The margin for what the slip still lacks cost nothing in the simulator, whose hops cover it. On real processes
a hop takes a few microseconds, and one site's median went from 85 to 92 µs, to 97 to 121, which failed its
limit. The margin was on both edges, though a slip has a direction, and it ignored the 10 µs that every read
gets for just such errors. Taking those off left too little where jitter is ten times the delay: 29 of 3,000
variants of one trap failed, since the exchange that a slip is measured from was late too. With the jitter
added, none does.

## The cost

`spanclock-lab sim --scale 0.02`, three seeds, half-widths in µs. Clocks are at the ends of their bound, which
is the worst case. "Before" is commit 8f9040d and "after" is 6729bab.

| | median before | after | headline before | after |
| --- | --- | --- | --- | --- |
| one-site | 122 to 125 | 124 to 125 | 198 to 223 | 197 to 206 |
| metro | 300 to 561 | 294 to 569 | 674 to 707 | 678 to 707 |
| harrowgate | 3,686 to 4,137 | 3,686 to 4,145 | 4,260 to 4,342 | 4,276 to 4,339 |

With the anchor killed every 2 s, the widest read went from 260 to 280 µs, to 300 to 360.

Where anchors change faster than their cost is worked off, the slower narrowing shows. With 20% loss on a 2 ms
LAN they change every 7 s, and the widest read went from 4.7 to 12.9 ms. At 10% it is 2.9 either way.

Slower narrowing also exposed an older fault. With the anchor jumping every 2 s, widths crept to 1.4 ms in two
minutes, and with slip to 5 ms. A successor was spared replacement for 3 s even after it had reported soundly,
so every other jump was pinned from a bare span. With that mended the widest read is 0.35 ms.
