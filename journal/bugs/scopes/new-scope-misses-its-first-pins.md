# A new scope's steerer could not build on its first pins

A model found it when `brisk-takeover.toml` failed after a change that had nothing to do with takeovers. On 0.7.0 that scenario fails under 8 of 24 seeds.

**How it showed.** A site of seven servers widened from 0.08 to 0.12 ms in the cluster's first second.

**Cause.** The site's steerer chose its anchors from the first quorum to answer. If fewer than two were among the cluster's, no reports showed that its tokens were older than the birth, so it allowed for lost frames.

**Fix.** While nobody has anchors, a term waits 50 ms before it chooses. None of the 24 seeds fails.

**Cost.** That wait, after the loss of every frame. The first guess was noise in the takeovers, but the gauges put the widest second before any fault.

**Test.** `tests/sim/faults/scopes/brisk-takeover.toml`.
