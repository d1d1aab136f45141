# A true `--down-for` revives a scope's ended era

Found by a reviewer of leases, a model, before they were merged. Reads in a region's scope went back by 1,383 s.

**Cause.** A site was cut off, and kept base spans of era 1 that were too wide to read. The rest of its region was born in era 2, lost power, and returned on old disks with no way to the cluster.
Leased pins need no permit, and the operator's credit made narrow ones of the old spans. The argument rests on such spans being unreadable, but only the policy refused them.

**Fix.** If the voters have forgotten and there is no permit, a base span serves only if it can be read.

**Cost.** `--down-for` can't bring a scope back inside a cut once its spans are past the refusal limit.

**The same in the cluster's scope,** and in release 0.6.0 too. Two cut-off servers kept the old spans, and the majority returned on disks from before its new era. Credit outruns drift, so a long `--down-for` made up for the whole wait that had ended era 1.
The reviewer offered to widen what the operator vouches for. Instead, unreadable spans get no credit if the word leaves uncovered as long as a span can be read, since an era may fit there. Its test is `down-for-revives-an-ended-era`.

**Tests.** `down-for-revives-a-scopes-ended-era`, with the planted bug `credit-revives-an-ended-era`.
