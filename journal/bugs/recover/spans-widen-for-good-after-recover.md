# Spans widened for good after `recover`

Found by a tester of the time core, a model.

One survivor's wall clock stepped by an hour during an outage. After a truthful `recover`, every span went on widening. Lost
frames are bounded by the anchors' upper edges, and the highest in any scope was taken. That one still covered the step, so lost
pins seemed to hold for an hour. A liar could do the same.

**Rule: no anchor's edge counts beyond what a readable span can reach,** from the upper edge of the cluster's time that enough servers of one
site allow. A span beyond that is a liar's, or says no more of the lost frames than a rebooted anchor does.

Tests: `spans_widen_for_good_after_recover`, and `tests/sim/faults/recover/wall-step-before-recover.toml`.
