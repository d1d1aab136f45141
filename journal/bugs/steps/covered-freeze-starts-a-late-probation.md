# A covered freeze starts a late probation

Traced by the tester of the swarm, a model, who also proposed the rule (K92 to K94).

Seconds after a freeze, a host's half-width leapt from 0.08 to 4 ms.

The host had covered the step, and set its old span aside. When an answer at last showed that old span wrong, the host went on probation, in which any wider answer replaces its span.
A freeze that a step has covered now gets its window and no probation, if the span that is held fits the answer. We know of no cost.

Tests: `covered-freeze-starts-a-late-probation`, and seeds 510036359, 510009476 and 41004868.
