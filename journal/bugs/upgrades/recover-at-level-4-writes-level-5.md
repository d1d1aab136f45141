# `recover` in an upgrade from level 4 hung

A tester of the operator's tools, a model, found it on real processes. One survivor was upgraded and one was not, and nobody steered.

**Cause.** A forced election makes the table of scopes follow the roster, and that marked it as one of level 5. A server of 0.6.0 never takes such a table, and can't open a disk that holds it.

**Rule: write nothing of level 5 until the roster has that level.** At level 4 the election only strikes the absent servers from the lists. The next steerer chooses new outsiders.

It came back before its release, when a new field of the table was set at level 4 too. The case caught that.

**Test.** `recover_in_an_upgrade_from_level_4_hangs`.
