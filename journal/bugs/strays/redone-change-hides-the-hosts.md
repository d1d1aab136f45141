# A change that was made again hid the hosts from `recover`

Found by the tester of the core, a model. A regression from [`Forks`](changes-make-strays-outnumber-the-cluster.md). Servers were restored from a backup that lacked a change, and the operator made it again.
`recover --no-host-survived` was then taken beside four hosts that could read.

**Cause.** A host echoes nothing to a stray. The server allowed for that by its whole count of changes, but had told the host the shared count.

**Rule.** A request whose reply has the shorter count is live.

**Cost.** Such a request counts as live with no echo, so a replay of one can get `--no-host-survived` refused after its host has gone.

**Left, and [since fixed](redone-change-defeats-every-remedy.md).** No command made those hosts give the time back.

**Test.** The case of this name.
