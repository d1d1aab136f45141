# `recover` gave up the step to level 4

A known issue of 0.5.0, from [the check of own scopes](../../own-scopes-checked.md), which a model listed as K5. A site had parted from cluster time in a cut, and all disks were restored from level 3. The cluster's steerer pinned the site again, 2.7 ms out of order.

**Rule.** Hosts tell whether they have seen level 4. If one that knows of a lost change has, `recover` keeps that level, and the scopes come back as they do on the files from `init`.

The other sketch was to take the scope offset as unknown. It stops at 125 ms, which a long cut or an era of the scope's own exceeds.

**Cost.** A byte in the padding of requests. A scope that no three hosts can hand back waits for an era.

**Left.** No such host may be in reach. Disks of level 2 stay at that level, since raising it would cancel their longer wait.

**Test.** `FeatureLevel.FourOutlastsDisksFromBeforeItIfAHostHasSeenIt`. The scenario became `disks-go-back-past-own-steerers` once new servers no longer stepped to level 4.
