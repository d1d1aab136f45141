# A late datagram armed a refused `recover` again

Found by a reviewer of membership, a model. A few datagrams of a refused command came 16 s late, and caused a forced
election.

**Cause.** The ticket stayed valid after the refusal.

**Fix.** The rule of [refused recover takes effect](refused-recover-takes-effect.md).

**Cost.** None besides.

**Tests.** The case `late_request_rearms_refused_recover`, and `Order.EndsWithItsRefusal`.
