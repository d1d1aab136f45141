# A replay carried out a refused `recover`

Found by a tester of the history of reads, a model. A recorded request of a refused command was sent again, with
no key, and caused a forced election.

**Cause.** The ticket stayed valid after the refusal.

**Fix.** The rule of [refused recover takes effect](../recover/refused-recover-takes-effect.md).

**Cost.** None besides.

**Tests.** The case `refused_recover_replayed`, and `Order.EndsWithItsRefusal`.
