# An upgrade from 0.2.0 left the scope offset at 125 ms

Found by a tester of the operator's tools, a model. A region that was made after the upgrade started 125 ms wide.

**Cause.** A frame of 0.2.0 has no offset, so one is worked out from how far each scope's rows lie from the cluster's. A region that had ended less than 17 minutes
before still had rows, from an earlier instant than the cluster's. For those the largest offset was taken, and it never falls within an era.

**Fix.** Such a row's limit is carried along its own counter to the cluster's row, loosening by the slew as it would in any frame. The largest offset is still taken where
the cluster has no row on that oscillator, as when its server rebooted in those minutes. A cluster that 0.3.0 gave the largest offset keeps it until a new era.

Tests: `ReleasedTime.TheRowsOfAScopeThatHasEndedLeaveTheOffsetSmall`, and `ScopeOffset.RowsOfAScopeThatHasEndedCountLessTheSlewSince`.
