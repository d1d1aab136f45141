# Hosts stayed with cut-off servers between long frames

Found by a model, in the simulator. One site's servers were cut off from the others. Its hosts reached all, yet passed 5 ms: in 16 of 20 seeds at `frame_ms` 3000, and by up to 13 ms at 5000. So did 0.3.0's.

**Cause.** A host leaves a site without frames only for one whose pins still hold. They hold for half a second after each frame, and the host searches only every fourth round.

**Rule: it may also leave for a site whose newest frame is a second later than its own site's.** No seed then passed 4.1 ms, up to a `frame_ms` of 5000. At 10000 the frame's own 3.5 ms and the way to the other site still add up to over 5.

We did not make such a site count as steered whenever it wants no handback. That is also true of a server that gets frames but no pins, which hosts must leave.

Test: `tests/sim/faults/steering/site-cut-off-between-long-frames.toml`.
