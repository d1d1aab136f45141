# A claim on the cluster's scope would spoil a voter's disk

Suspected by the reviewer of the design, a model. It takes a faulty server, and was not run.

`Join` refused the cluster's key, and `Claim` did not. A voter would save a seat for it, and could then decode none of its votes. Such a claim is now refused as it is decoded.

**Cost.** None known. A sound server sends no such claim.

Test: `Claim.ForTheClustersScopeIsRefused`.
