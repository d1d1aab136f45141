# A late window makes a half-width leap

Found by the swarm, at seeds 738292425 and 731904143. A half-width leapt by 8 to 13 µs, four seconds after its site had been frozen.

The host had covered the freeze at once, by its wall clock's step. But the servers were wide too, and only seconds later did their answers show that the span from before the step had been wrong.
Any new window made the page begin its delayed edges afresh, in case they were wrong. These had been raised with the span, and were right, and fresh ones are a little wider.

A window for a covered freeze now leaves the readers' edges alone (`OwnClock::freeze_covered`). It costs nothing.

Tests: `seed-738292425` and `seed-731904143`.
