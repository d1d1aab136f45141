# A scope's name was freed while nothing bounded its stamps

A model found it while it tried a rule for lost floors, and another model found a second way past that rule.

**How it showed.** A region led a new era, and its voters were lost and given up. A minute later its name had left the table of scopes. The next region of that name began 66 s below the old stamps on real processes, and over 200 s in the simulator.

**Cause.** The entry was freed once cluster time had passed the register's copy of the floor, which nobody had brought up to date.

**Fix.** An entry whose voters ended without a quorum of whole floors stays, until the cluster has a time at which the scope was near. A scope that takes the name asks for a time.

**Cost.** Such an entry takes room in the table until the name is used again, or an era begins by `--not-before`.

**Tests.** `Registering.ANameThatNothingBounds*`, and `given-up-region-keeps-its-name`, `given-up-site-keeps-its-name` and `moved-and-deleted-region-keeps-its-name` in `tests/sim/faults/scopes`.
