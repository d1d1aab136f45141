# Handing over an early round's edges

**The problem.** An edge of [delayed time](delayed-time.md) narrows for 140 ms after its sync, and a slot has room for one such edge on each side.
If a second sync came within that time, the slot kept the old edge, which was still the better one, and dropped the new. Readers then widened from the
*old* sync until the round after. Rounds come early just when a host needs them, after a timeout or a poor sample.

| option | result |
| --- | --- |
| Room for two edges on each side | Not built. It changes the page's format, and every read pays for it. |
| Always take the new edge | Not built. The width would jump up at the sync, which the promise on growth forbids. |
| The study's patch 3: once the old edge is spent, make a new slot from the aged estimate | It works. But the slot's instant is then no longer that of a sync, and `why`, the margins and the lists of doubts all take it for one. |
| **Swap the held edge alone, when the new one overtakes it** | The same widths. The slot's instant, its own span and the estimate stay as they were. |

The handover's time is the first millisecond at which the new edge is as good as the old. The new one narrows for longer, so it stays as good, and no read widens.
An agent that wakes late loses 0.7 µs for each millisecond, and one that never wakes leaves a slot as it was before.

Two cases get no handover:

- The agent has let its other edge give way, in case its counter slipped. The next slot pays for that with this edge's gain, so the gain must not be spent.
- The gain is under a fiftieth of the width. The first limit was 5 µs, as in the study. But a wake-up is the larger part of an agent's CPU, and 5 µs of Harrowgate's 4 ms is nothing.

`MarginBook` keeps one slot for each sync, so it now allows for the estimate's own edges, whether or not they were handed over.

## Measured

In the simulator, one site of 1,000 hosts and five servers loses its steerer and then an anchor. These are the site's scope in µs, at seeds 1 to 3, with the limit of 5 µs.

| | median | headline |
| --- | --- | --- |
| before, poll of 200 ms | 53, 50, 52 | 119, 81, 114 |
| after | 53, 50, 52 | 82, 81, 77 |
| poll of 1 s, before and after | 153, 149, 154 | 364, 360, 359 |

At a long poll it gains nothing by itself. There it is what lets a longer delay gain, which the study measured and which is not built.
