# A change of members let two servers stop

Found by the tester of the servers' core, a model. A fourth server was removed just after `member wait-to-stop` had let one go, and a second got its answer at once.

**Cause.** Turns go by the time modulo the number of members, so a change moves them all.

**Rule.** No turn counts until the command has seen the same members for a whole turn.

**Cost.** The command takes at least 3 s.

**Tests.** The case of this name.
