# A first remote read outwaits its timeout

Found by a tester of the clients, a model. 0.5.0 was right; our canvass before believing one server caused it.

With half of the servers down, a new handle in an unmasked site took 1.9 to 2.6 s for its first read, and 9 of 12 timed out at 1 s.

**Cause.** Each dead seed doubles a read's patience, and the canvass then made its three tries at that pace.

**Rule: the patience starts again when a reply begins a wait for the silent.** That wait is then as long as it is with no dead seed, so it costs nothing.

Test: the case of this name.
