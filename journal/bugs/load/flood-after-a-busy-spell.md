# Hosts asked too soon in a flood that followed a busy spell

Suspected by a tester of the last fixes, a model, from reading. The simulator then showed it.

Hosts heard of a pace while queues were short. Then a flood of ten times the capacity made those take 120 ms. Some hosts got no reply that counted until they had passed 5 ms, in 15 of 20
seeds. So did 14 of 20 in 0.3.0.

**Cause.** [In a flood](flood-past-five-ms.md) a host asks again after the last reply's delay, or 100 ms at least, and a new request voids the old. But only a reply that counted could update that delay.

**Rule: a reply to a voided request still shows how long the queue is.** It gives no time. A replayed one can only space a flooded host's rounds, by 600 ms at most, until the next reply.
No seed of 40 then failed. We found no cost: the other floods' figures are the same.

We first had a host allow for the longest queue, 150 ms, after 2 s of silence. That mended it too, but left fewer tries: at 23 times the capacity 17 of 20 seeds failed, where 9 had.

Test: `tests/sim/faults/load/flood-follows-a-busy-spell.toml`.

## Two leads that were no bugs

- **A cold start that never ends,** with 20,000 simulated hosts, 12 servers and `reply_us = 150`. The model charges a whole reply for a request that is dropped unread after 150 ms, so a full queue
  that takes longer stays full, and nothing in it is answered. A real server drops one before it checks or sends anything. Charged a tenth, the same start took 3.5 s.
- **The pace's end, for hosts with a short `poll_ms` of their own.** We simulated 60 to 2,000 hosts at 10 and 100 ms. Their widths were the same with that rule and without it.
