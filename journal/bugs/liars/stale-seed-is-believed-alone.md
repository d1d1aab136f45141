# A new reader took one stale server's word on the roster

The tester of hosts and scopes, a model, found it. One server was cut off from the others while `--no-unmasked-site` was saved, and then jumped. A tenth of all new remote reads
were 2 s out of order. In the same way, such a server denied a region that it had not heard of.

**Cause.** A reader asked only the seeds that its first directory left out. So one server could give both the word that one is enough, and the only vote.

**Rule: a server with no steerer can't vouch for the roster** (rule 5 of `Trust`). Before a floor, a single source or a missing scope counts on such a server's word, every server that the reader
knows of is asked. The first that has a steerer ends the wait. An agent does this once, since it listens all the time, and a remote handle in each read.

The tester proposed to go by whether the server gets frames. A reader can only tell that from the server's time, which is what is in doubt, and between long frames no server would count.

A new tester, a model, suspected that a handle which had once been cut off would not hear far servers again within the minute, since their replies come between its reads.
That was never shown on real processes. Such a reply now ends that server's silence. The first read after the cut heals still doesn't wait for it.

**Cost.** None while there is a steerer. Otherwise such a read takes two more round trips. If some servers are silent, one read in a minute waits about 0.3 s for them.

Tests: `stale_seed_is_believed_alone`, `stale_seed_denies_remote_scope`, and `StaleSeed.*`.
