# A steerer whose counter jumped by 19 years made no frames

Found by a tester of the clocks, a model.

The steerer went on steering, its check refused every frame as out of range, and hosts widened with no wait named. A peer's
report is checked for range as it is decoded, but the steerer's own was handed straight over, and got a pin.

**Rule: a server's messages to itself are decoded like any other.** Its report is dropped, and the other anchors are pinned.

Tests: `steerers_far_counter_stops_frames`, and `tests/sim/faults/liars/steerers-counter-jumps-by-years.toml`.
