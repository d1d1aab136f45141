# A second interval, for UTC

**Problem.** Order needs no reference, but a trading ledger must also show how far its stamps are from UTC: within
50 ms, 1 ms or 100 µs, by the rule that applies. Nothing even showed the offset. A reference can be wrong, lost or
smeared, and UTC steps at a leap second. None of that may reach the order of stamps.

## Where UTC enters

These were weighed on paper, and only the last was built.

| way | why not |
| --- | --- |
| make cluster time UTC | every pin would rest on the references. One that is corrected by 1 s contradicts earlier pins, and slewing that away takes 1.9 h |
| each host asks its own chronyd | no vote, and nothing relates the answer to a stamp of last year |
| take the narrowest reference | one liar with a small bound wins |
| one more scope, pinned to the references | a scope's time only rises and keeps to the rate limits. Unix time does neither |
| bound **UTC minus cluster time**, and vote on that | chosen |

An offset says "when cluster time read x, UTC was ahead by a to b". That sentence mentions no clock of whoever holds
it. So it needs no round trip, stays true however late it arrives, and can be logged as it is. The rate limits extend
it to any other x, by 0.25 ms a second. It takes 26 bytes of the replies that hosts already get, and is not in the
frames, so the steerer's check knows nothing of it.

The price is two half-widths: the reference's server subtracts its span, and the host adds its own. Hence the target,
the reference's bound plus twice the half-width. With sites 2.7 ms wide, UTC is 5.5 ms wide however good the
references are. Voting in a site's scope would avoid that, but needs three references in each site, and was not built.

## The vote

An edge counts once a majority of the **listed** references allow it. A majority of those that are heard would let a
liar that is left alone be believed. These are simulated runs of `tests/utc/scenarios`, with every read checked against
true UTC. The factor is the p99.9 of the half-width over the target.

| scenario | median half-width | factor |
| --- | --- | --- |
| one of three lies, by a little and then by a year | 0.22 ms | 0.91 |
| the same, in three sites | 5.49 ms | 0.99 |
| one of three is down, and the others err in opposite directions | 0.24 ms | 1.16 |
| the liar is left alone for a while | 1.63 ms | 21 |

The third row misses the target, and must: with two references heard, either may be wrong, so their outer edges count.

## What was wrong at first

- **Choosing the narrower offset.** A node kept the old one or the new one. When chronyd's bound grew, the old one went
  on winning and its time stood still, which showed as gaps in the log. Offsets were then intersected, which had [a fault of its own](evidence-of-utc.md).
- **Aging votes by their arrival.** A replayed vote then counted long after it was cast, so two references that lied
  at different times added up to a majority. A vote now ages by the cluster time that it names.
- **Leaning by any fresh offset.** On real processes, we stopped one chronyd and put a second 30 s ahead. The interval
  stayed right, but widened on the liar's side only. Cluster time followed its center, and left UTC by 1.2 ms in 13 s,
  so the lean itself caused a breach. No scenario had shown it. Time now leans
  only while most references have a point in common, and the same trial ends 3 µs from UTC.
- **One breach for all that adjoins.** A day with ten seconds of log read as a breach of 24 hours, of unknown size, that
  had "surely passed" the limit. Time with no bound is now listed apart, and the word is "exceeded".
- **Scenarios as guards.** Intersecting made two planted bugs invisible to their scenarios: an offset that outlives
  its era, and a vote cast just after a freeze. Each has a unit test now.

## chronyd

Servers speak its tracking protocol on loopback, which needs no privilege, and leave NTP, NTS and reference clocks to
it. Its answer can't be taken as it comes:

- With no source left it still says "synchronized", and grows its bound at 1 ppm. After eight polls we grow it at
  `oscillator_ppm` instead.
- `local stratum` looks like a source with no error, and the agent's own NTP feed would close a loop. Both are refused.
- Its correction is to the wall clock, which may step between its answer and our reading. So the wall clock is read
  against the counter before and after, and any difference is added to the bound.

## Leap seconds

Cluster time can't step, so the offset is widened by 1 s across a midnight that may have a leap second. That is past
the refusal limit: in the simulator, reads of UTC fail for a few seconds, and stamps go on.

Smearing is worse, because sources that smear announce nothing and **agree** on a time that is up to 0.5 s off. No vote
can see that. Only the IERS list can, so a reference that is silent about a listed leap second is widened for 18 hours
on either side. An expired list rules nothing out. That costs 36 hours of UTC twice a year, where the other default
would be wrong silently.

## The log

Each server appends its offset once a second. Logging at hosts would mean 20,000 logs, and any one server's bounds
every stamp of its scope. The lines are text with a checksum, so that an auditor can read them in five years and a torn
one counts for nothing. A breach is any stretch in which the logs don't **prove** the limit, so a lost log can't pass
for a clean one.
