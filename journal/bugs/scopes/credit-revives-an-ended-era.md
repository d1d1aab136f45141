# A true `--down-for` revives a scope's ended era

Found by a reviewer of leases, a model, before they were merged. Reads in a region's scope went back by 1,383 s.

**Cause.** A site was cut off, and kept base spans of era 1 that were too wide to read. The rest of its region was born in era 2, lost power, and returned on old disks with no way to the cluster.
Leased pins need no permit, and the operator's credit made narrow ones of the old spans. The argument rests on such spans being unreadable, but only the policy refused them.

**Fix.** If the voters have forgotten and there is no permit, a base span serves only if it can be read.

**Cost.** `--down-for` can't bring a scope back inside a cut once its spans are past the refusal limit.

**Tests.** `down-for-revives-a-scopes-ended-era`, with the planted bug `credit-revives-an-ended-era`.
