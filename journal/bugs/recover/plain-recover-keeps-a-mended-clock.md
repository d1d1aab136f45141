# A plain `recover` can't take back its own clock

Open. Found by the tester of the operator's tools, a model. A `recover` from a machine that is nine hours fast holds the era for nine hours, and repeating it with the clock set right changes nothing.

**Cause.** Only `--no-host-survived` lowers the operator's reading, so that a command from a slow machine [can't withdraw a right one](../eras/servers-forget-other-clocks.md).

**A failed attempt.** Any command from the same address replaced the reading. The case still failed, since a plain `recover` gives no order, and so no clock, once there is a steerer.
It also needs a request that tells a clock and can force nothing.

**Way out.** `--no-host-survived` from a right clock, if that is true, or a restart of all servers at once.

**Test.** The case `plain_recover_keeps_a_mended_clock` is expected to fail.
