# A second packet with the reply's transmit stamp

**The problem.** A reply is signed before it is sent. On a busy machine, it left 10 µs after the server read its clock:

| µs | median | p90 | p99 |
| --- | --- | --- | --- |
| checking the request and making the reply | 3.8 | 9.3 | 18 |
| from the call to the transmit stamp | 6.6 | 12 | 33 |

| option | outcome |
| --- | --- |
| The stamp comes with the next reply, as in interleaved NTP | By then two counters may have parted by 40 µs. Not built. |
| Read the clock after checking the request | It could gain only part of the first row. Not built. |
| A whole second reply | A trial took a busy machine's median from 69 to 58 µs, in one run. But a replayed request would get twice its bytes back. |
| **58 bytes that name the reply by its MAC** | Built. The hop fell from 12 to 15 µs to 7 to 10, and [the median by 4](a-sites-width.md). Servers took about a fifth more CPU. |

A host pads its request for both packets, but only after an offer, since the kernel answers no other size. It uses a follow-up only if that waits beside its reply, which the
agent's nap makes usual. So no vote is ever taken back.

Follow-ups are not in the load that sets the pace, since they stop first. A packet limit shows only once it is passed, so each try that soon ends in a pace
puts off the next four times as long. Only a unit test has tried that. The simulator has no follow-ups.

## At full size

In `one-site.toml` the three anchors send no follow-ups at all. A trace of each reply thread's load showed why: at 17,000 requests a second it is busy
0.21 to 0.23 of the time, and `SpareRoom` begins only under 0.2. Forced on, they followed 98% or more of the replies outside the storm, and added 0.14 to 0.15.
The busiest tenth of a second then reached 0.57, which is over the 0.5 at which they stop. So we raised both limits.

Level 4, in the site's scope, in turn at bdf088af, with seeds 1, 2 and 3. No read was out of order.

| begin under, stop over | median, µs | headline, µs | hop, µs | servers' CPU, s |
| --- | --- | --- | --- | --- |
| 0.2, 0.5 | 48, 48, 47 | 88, 83, 84 | 10.8, 10.4, 10.5 | 62, 55, 56 |
| [0.35, 0.65](follow-ups.higher-loads.patch) | 46, 46, 44 | 84, 77, 78 | 7.6, 7.6, 7.6 | 71, 74, 71 |
| always on: seed 1, at 1480d5d5 on another guest | 46 | 84 | 7.8 | 75 |

That gains 2 to 3 µs of the median and 4 to 6 of the headline, for a quarter more CPU. We had expected 4 to 5 of the median, and the aim of 40 and 75 is still missed.
It is not merged. A limit of 0.65 is close to the 0.7 that pacing aims at, no case of overload has run with it, and the unit test of `SpareRoom` demands none at a load of 0.3.

## They nearly timed out a case

`flood_onset` copies a request of 352 bytes from the wire, and idle hosts now rarely send one. It took 362 s of its 400, where it had taken 85. It now loads the servers for a second first, and then copies one as before.
