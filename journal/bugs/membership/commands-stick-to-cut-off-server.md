# Commands kept asking a server that was cut off

A tester of the fixes to the commands, a model, found it. The operator reached the steerer and one server that was cut off from the rest, but no majority that named the steerer. Changes exited 3, though they worked with less in reach.

**Cause.** Among servers with the same epoch, roster and era, the command always asked the one with the lowest id.

**Fix.** One that names a steerer goes first among those. And a transfer goes by a steerer for which the silent members could make up a majority.

**Cost.** None.

**Test.** The case `commands_stick_to_cut_off_server`.
