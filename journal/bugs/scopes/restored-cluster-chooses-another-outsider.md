# A restored cluster gave a region two steerers

A model found this by reading the choice of outsiders against [base pins](../../../spec/leases.md), which say that voters follow from the roster alone. It came with the weighted voters, and was never released.

**How it showed.** Of 24 servers, site a and the outsider of the region a + b were cut off. The other 21 went back to the files of `init`, which is enough to go on by the disks.
They wrote the table of scopes again, and passed over the silent outsider. Site a with the old outsider was a quorum, and so was site b with the new one. Both committed frames until a's permit lapsed: 36 to 71 overlapping frames in three seeds.
No read was out of order in those runs, since the permits kept both sides' pins wide. At feature level 4 nothing would have bounded them.

**Cause.** An outsider was chosen among the servers that answered. So the first table was a change of voters that no operator had made, and that a restore could lose.

**Fix.** The choice goes by the roster alone.

**Rejected.** New voters could wait until all lost permits have lapsed. But a register without a frame can't tell a founding from a restore, so every scope with an outsider would start late. And level 4 has no permits.

**Cost.** A server that is down may be made an outsider. That is no worse than an outsider that dies a moment later, since a birth with base pins needs no voter.
At level 4, a new site of two servers waits for its outsider, as in 0.6.0.

**Test.** `restored-cluster-chooses-the-same-outsider`.
