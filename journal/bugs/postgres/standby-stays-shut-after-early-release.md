# A standby stayed shut after early release was turned off

Found by a tester of clients and connectors, a model. A standby without an agent got a query while early release was on, and closed that connection, as it should. It went on closing each
one after the setting was off, until a restart. 0.3.0 does so too.

**Cause.** The horizon that it had adopted counted as past only after a wait on its own clock.

**Fix.** It is also past once the primary's closed time has reached it, which is the rule that a restarted standby always had. It costs a standby's statement one more spinlock.

**Test.** The case `standby_stays_shut_after_early_release`, which waits for the replay where the tester's slept.
