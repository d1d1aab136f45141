# After a power cut in a removal, hosts took their servers for strays

Found by the tester of the core, a model. A regression from [`Forks`](changes-make-strays-outnumber-the-cluster.md): all hosts shunned healthy servers, and widened.

**Cause.** The hosts had the time from servers that held a change unsaved. After the reboot, the servers made that number again in a new branch, and told of it before they had the time.
The hosts then paired the new change with the old epoch, so the servers told them that their histories had parted.

**Rule.** If a host first hears that a change is saved from a later epoch, with no time, it no longer counts that change among those that its source of time held.

**Cost.** By reading, such a host may then follow a server that has that change but an older era. No span of that era can be read once a later one has begun, so the host would refuse reads until its next good reply.
That was not reproduced.

**Tests.** The case of this name, and `Remote.NorDoesOneThatTheyHadHeldUnsavedAndMakeAgain`.
