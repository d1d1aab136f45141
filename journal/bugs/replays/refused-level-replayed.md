# A replay raised a feature level that had been refused

Found by a tester of the history of reads, a model. `settings set --feature-level 2` was refused while a server
was down. One of its datagrams was sent again after the server had returned, and the level rose.

**Cause.** The refusal rested on who answered, and left the roster's version as it was, so the request stayed valid.

**Fix.** Where a refusal rests on anything but the roster, the steerer first raises the version and has that saved.
Every copy is then stale, also to a later steerer. A first patch passed the case only because a change had come to
need two datagrams.

**Cost.** Such a refusal takes a round of fsync, and raises the roster's version.

**Tests.** The case `refused_level_replayed`, and `FeatureLevel.DoesNotRiseByALateCopyOfARefusedRequest`.
