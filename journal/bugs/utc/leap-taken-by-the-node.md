# A leap second counted twice

A tester of the connectors, a model, found it. With `-x` chronyds on machines that take a leap second themselves, reads missed UTC by 999 ms at a half-width of 0.8 ms.

**Cause.** Such a chronyd assumes that the clock missed the leap, and adds it again. The reference [guessed](../../clocks-behind-chronyd.md)
how chronyd's fit goes wrong from the wall clock's moves, and compared it with no measurement.

**Fix.** `Measurements` asks chronyd for its selected source's last raw measurement, and carries those on the raw oscillator. The
reference votes the outer edges of that and of chronyd's claim. It doesn't vote until a measurement was taken while it watched.
The offset must be the original one, as chronyd rewrites the adjusted one. `ntpdata` and `selectdata` are closed on UDP.

**Not chosen.** Trusting the measurements alone where the two differ would refuse fewer reads. But it believes a falseticker before
chronyd has dropped it, and an oscillator that stood still while the wall clock was put right.

**A failed step.** `two-references.toml` then refused reads. A liar that mends is a second wide for a poll, which counted as
agreement, and so ended the older edges. Now only an agreement that is narrow enough to read ends a dispute.

**Cost.** In a trial with a real chronyd, the calm half-width went from 0.69 to 0.85 ms. A first start since the boot waits for a
poll. In the model, a server that was down for 200 s is 0.49 ms wide until the next poll, and was under 0.2.

**Tests.** `tests/cases/utc/leap_taken_by_the_node.py`, and `tests/utc/measurements_test.cc`.
