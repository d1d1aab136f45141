# `--trust-wall-clocks` skips the floor of a scope that went on alone

Found by the second reviewer of leases, a model, before they were merged. 413 reads were out of order by about 102 s, with every disk kept and a true word.

**Cause.** A site went on in a cut while the cluster began an era by slow wall clocks. After a power cut, the word let every scope be born with no regard to its floor.
But the word only says that the wall clocks measured the outage. That carries the cluster's time on, and this scope's was elsewhere.

**Fix.** The word replaces the floor only of a scope that the last frame shows to have been near, and that scope waits out what it may have gained since.
A first version asked that this gain be under a refusal limit. That threshold sent three scenarios with small limits to the floor, for a minute's refusal.

**Cost.** Any other scope waits for its floor, up to 75 s after a short outage.

**Tests.** `wall-clocks-word-skips-a-scopes-floor`, with the planted bug `wall-clocks-stand-in-for-any-floor`.
