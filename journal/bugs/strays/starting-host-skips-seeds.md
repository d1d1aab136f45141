# A starting host skipped seeds that could have exposed strays

Found by a tester, a model, in two forms. New hosts took the time of removed servers though the cluster was in reach, and read up to 53 ms out of order.

| form | cause |
| --- | --- |
| The cluster's servers were contacts in the strays' directory. Settings were the defaults. | A host dropped every seed that its directory named, though it asks no contact, and only two of its servers. 0.6.0 does too. |
| A member had just gone over to the cluster. | The strays still reported it as following, by an answer of up to two takeover times ago. [That was known](../../sparing-the-seeds.md#what-remains). |

**Rule: every seed has its say after the host has begun to ask,** by its own reply or by a dated report. [The design](../../dating-the-report-on-seeds.md) has the options.

**Cost.**

- With three seeds, a host sends five requests before its first read, where it sent three.
- A dead seed in its own site delays the first read by three tries, about 0.3 s. So does one that is a contact.
- With more seeds, an agent's first read waits for a later report. In the unit test that is 0.2 s and one request.
- A new remote handle asks every seed, and so waits for the furthest.

**What we got wrong.** The slow tour of the seeds took in the host's own servers too, and so reached a silent seed later. It leaves them out again.
The new requests also shifted a test of a rush, which then showed a first span of 21 ms. That bug was older: one quick reply ended the hold of a span that came from the queue. Seven of fifteen drawn rushes had it, one of them with no new request. A round now needs its votes.

**Tests.** `starting_host_never_asks_a_seed_that_is_a_contact`, `starting_host_skips_the_seed_that_knows`, `ColdHosts.*` and `RollCalls.*`.
