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
