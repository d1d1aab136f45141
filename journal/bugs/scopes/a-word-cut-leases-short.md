# An operator's word cut a scope's leases short

Found before leases were merged, once by a reviewer, a model, and once by an existing scenario. `--no-host-survived` let a scope be born with no wait for its leases.

- The count had begun at the servers' reboot, while an unheard host read on until just before a true word. 105 reads were out of order, by up to 1.2 s, with `slew_ppm = 10000`.
- The simulated operator gave the word when no host could read *cluster* time, as `status` advised. One site's hosts still read their leases, and their time stepped by 46 ms.

**Fix.** No word replaces the length of a lease. Counting from the word, which was tried first, mended only the first run. It remains for spans of level 4, which have no expiry.

**Cost.** After such a word, sites and regions read about 12 s after their servers are back, and not with the cluster.

**Tests.** `count-from-before-the-word` and `era-wait-with-a-site-away`.
