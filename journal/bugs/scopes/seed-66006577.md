# A past lie left an anchor unpinned for good

Found by the swarm, at seed 66006577.

A server's lie had ended, but one link still held messages from both sides of it. The anchor got no pin, and so its site's
scope had none and widened without end. The steerer told an anchor to begin a new oscillator only if two others contradicted it.

**Rule: one contradiction is enough, for an anchor that has no pin.** A new oscillator keeps its spans, so it is always
safe, and it rids both ends of the link. It may be the sound one of the two, so [it raises no alarm](../liars/sound-server-blamed-for-peers-clock.md).

Test: `tests/sim/faults/liars/past-lie-leaves-one-link-contradicted.toml`.
