# With leases, the one sound host of a site lost its dissent

Found by an existing test, before leases were merged. All servers reboot, and three of a site's four hosts jump by 3 ms. Servers that returned later then served a span of the site that was 0.3 ms too high, at 4 of 6 seeds.

**Cause.** There were two, and each alone gave the wrong span.

1. A challenge takes a host's span away, and the host votes with the one that it had before. The news of a resume dropped that vote whenever the *present* span could not be read.
2. The count of leased spans left out the cluster's votes, which decide whose dissent is heard. It also took a host with no lease for one that allows any time.

**Fix.** A resume drops each old span by its own width. The count of leased spans has the same votes as that of base spans, with each lease in place of its base span.
The first mend alone left 1 of 6 seeds wrong, and both leave 0 of 30.

**Tests.** `Scenarios.AChallengeDoesNotSilenceTheOneSoundHost`.
