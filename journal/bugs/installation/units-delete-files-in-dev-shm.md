# The units would delete a page or a note in /dev/shm

A tester of the operator's tools, a model, noted it from the units. It was not run, as no real systemd runs in the tests.

**Cause.** `RemoveIPC=yes` deletes what a unit's user owns in `/dev/shm` when the unit stops. A page and a note must outlive their daemons, and the server's own error suggests that folder.

**Fix.** The setting is gone. The daemons make no other objects of that kind.

**Test.** `tests/install/run` asks `systemd-analyze`.
