# Searching hosts hid a working majority from `recover`

Found by a model that played the swarm's files with long frames. One site's servers were cut off from the others, and an operator there ran `recover`, though its hosts reached both sides.
It was taken, and evicted the majority: in 4 of 20 seeds at `frame_ms` 1000, and in 6 at 3000.

**Cause.** A host objects by showing a frame that is newer than any seen, in a request that is no replay. But every request raised the newest seen. Between long frames the hosts of all sites
search, and their requests echo nothing. So one of those showed each frame first, and the live ones had no news.

**Rule: a frame stays news until a live request has shown it.** No seed then failed, from 50 to 10000 ms. We found no cost.

A majority that makes no frames at all can't be shown this way.

Test: `tests/sim/faults/recover/hasty-recover-between-long-frames.toml`.
