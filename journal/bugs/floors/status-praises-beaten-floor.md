# `status` said that a beaten floor allows a half-width of 0

A tester of the operator's tools, a model, saw it once. The servers raised their alarm, but no line of `status` named the floor.

**Cause.** The least half-width was cut off at zero, and nothing else compared the floor with the round trip.

**Fix.** A warning names each such floor, and the line on geography leaves it out.

**Cost.** None.

**Test.** `tests/admin/view_test.cc`, where it measures pairs of sites.

Two leads of that tester are no bugs, and the manual now says so. `spanclock-server --check` reads only the files, so that it can run on another machine.
And a relative path starts beside a symbolic link to the file, which Kubernetes' volumes rely on: the link's target is replaced at each update.
