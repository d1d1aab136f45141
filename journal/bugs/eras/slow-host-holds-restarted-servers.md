# A slow host kept restarted servers from making frames

Found by a tester of this release's fixes, a model. With a host of `poll_ms = 60000` on record, servers that had all restarted made no frame, and named no wait. Swarm seed 91005492 stalled in the same wait.

**Cause.** [An attempt](originals-go-on-unheard-by-hosts.md) to have restarted servers ask for a witness before they narrow.

**Fix.** It was undone, and no release had it. So the bug that it was for is open again.

**Test.** The case `slow_host_holds_restarted_servers`.
