# `steer transfer` to a steerer that had just died exited 0

A tester of [the fix for a steerer out of reach](transfer-needs-steerer-in-reach.md), a model, found it, at a `takeover_ms` of 2000 or more. No release has it.

**Cause.** The command took the followers' word for a silent steerer, and they name a dead one until they take over.

**Fix.** It asks a silent steerer through a follower, and ends only once that one has said itself that it steers.

**Cost.** One more request and look, if the steerer is out of the command's reach.

**Test.** The case `transfer_names_a_dead_steerer`.
