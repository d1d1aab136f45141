# A closed time came back after a fresh birth

Found by a model that read the round's last changes. Sound hosts' reads were 40 s out of order. A scope is carried into a new era by leased pins, and its steerer changes before the birth. The next steerer waits out the leases, has the voters forget their frames, and the scope is born afresh. But its own tokens were from before that, and still told of remembered frames. So it took the anchors' lapsed spans for usable, and went on with the old time beside the new.

**Rule.** A steerer that has closed a scope has forgotten as much as its voters have. Its next frame is blind, unless it builds on the birth.

**A half mend.** [The mend before it](birth-after-a-carry-hides-a-step.md) applied that only to a steerer with frames of its own. That case was found by reading, and had no run to show how wide it was.

**Test.** `closed-time-returns`.

A later reader found two more ways by reading, and could show neither in 177 runs. Both are closed, with no test of their own. A resume after a close was not blind. And a blind frame with no span to bound the lost ones could go on from its anchors' last pins, which only the end of the term prevented.
