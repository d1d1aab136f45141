# One lost reply wasted `recover --down-for` for a whole site

Found by the tester of the servers' core, a model. With 30% loss between two sites, the command exited 0, and one site stayed at 42 to 84 ms. A repeat did nothing.

**Cause.** One frame spends the word's credit for every scope, whichever anchors it pins.

**Rule.** The word is used in a round that enough anchors of every running site have answered. Like an era's first frame, it waits 3 s for one.

To record the credit by row would need no wait, and serve a site that returns later too. That changes the frame and the check's proof, and was not tried.

**Cost.** The word may take effect up to 3 s later.

**Test.** `lost_reply_wastes_down_for`.
