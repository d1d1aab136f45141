# Mixed kinds of event slowed `order` tenfold

Found by a tester of PostgreSQL and `order`, a model. 200,000 JSON events of three kinds, each with twelve keys of its own, took 1.9 to 2.0 s of CPU, against 0.21 to 0.25 s in 0.3.0.

**Cause.** [An earlier fix](marked-header-drops-a-column.md) stripped a key's marks again for each known name. Only a key in the same place as on the line before is cached.

**Fix.** A `Title` is stripped once. The same log takes 0.55 to 0.59 s, on a busier machine.

**Test.** None, since no test here asserts a speed. The tests of marks still hold.
